# H4: large credentials blocked every revocation

## Found by

A model that wrote none of the code, testing limits.

## Symptom

Beyond 6.3 MB of credentials, each change got 503.

## Cause

A vote carried the document twice in Base64, and so exceeded the 16 MiB of a message.

## Fix

A large vote carries only the version of the committed value, and counts once the proposer has that version. An issue that would
exceed 9 MB is refused; 1,000 of the largest credentials fit unless JSON escapes their prefixes.

## Test

`DocumentReplicaTest`, `CredentialRoutesTest`.

## Cost

A stated limit of size.

## Attempts that failed

None.

## A timeout that ignored the size

On a starved machine, `CredentialSizeTest` got 504 for its revocation. Each call between gateways had 10 s, although one with 12 MB took up to 2.8 s
in a run that was three times as fast. A call now gets 4 s more for each MB of its request, so a gateway with a hung disk delays the largest
change for longer. The test delays its commit by 11 s, and fails without that.

A promise or a pull has a small request and a large reply. `CallTimeout` therefore also adds 4 s for each MB of large replies that arrive on the call's link,
up to 32 MiB. `SlowLinkTest` loses a vote without that. A relay passes a reply on only when it has all of it, so its own slow link still has 10 s.

`SlowLinkTest.largeVoteOverTheSlowLinkOfARelayIsCounted` shows that (N-slow-relay-link), and is expected to fail. It needs a relay that does not vote:
otherwise the relay's own vote extends the timeout, and a vote of 3.7 MB at 300 kB/s was counted. A fix needs the relay to report its progress.
