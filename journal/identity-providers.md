# Tokens of identity providers

**Problem.** A hospital could only share one static token among its applications and users. The audit log had the user's name only as an unverified header.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where issuers live | In the credentials' document | A document of their own needs its own catch-up, backup and recovery. Here a removal is a revocation, with the same 5 s bound and the same tests. |
| Library | Nimbus JOSE+JWT, which has no dependency | |
| Fetching keys | One virtual thread for each issuer. A token with an unknown key gets 503 and starts a fetch. | Nimbus's remote key source fetches in the caller's thread, which is an event loop here. Holding the request until the fetch ends would let a silent issuer hold memory for callers without a token. |
| Cost of a signature | Verified tokens are cached by their SHA-256, which every request computes already. An entry names the key set that verified it, so it ends with a rotation or a removal. | Clearing the cache on a change races with a verification that started before it. |
| Floods of invalid tokens | 50 failures a second for each address | One budget for each issuer would let anyone stop all sign-ins. Behind a proxy the address is shared, so that weakness remains there, for new tokens only. |
| The subject in the audit log | `issuer/subject` as the caller | `end_user` is what a client claims. A new field needs a new format. The caller also scopes idempotency keys, which must not collide between subjects. |
| `patient/` scopes, and scopes with a filter | They grant nothing | Reading them as `user/` scopes would open every patient's records. They need the lookup by patient. |
| The operator's certificate | By the name that the client asks for | Presenting it to all would break the commands and the checks between gateways, which trust only the cluster's authority. |

A change of an issuer's settings first seemed free to end all its running requests. Adding a CORS origin would then have cut uploads.
Such a request now verifies its token again, and goes on if its subject and hospital are the same.

I assumed that Netty refuses a certificate with another one's key. It does not, so renewing the two files one after the other broke every handshake in between. The test found it.

## What a second reader found

None of these gave a token more scopes than it had. All are fixed.

| Defect | Fix |
| --- | --- |
| An empty or malformed key set counted as an outage, so a withdrawn key stayed valid for a day. | Any key set replaces the last, and malformed keys are skipped one by one. |
| A gateway of 0.4.0 would store the document without its issuers, under the same version. A removal could then miss one gateway. | The first issuer needs all gateways to answer as upgraded. |
| An unpaired surrogate in a setting would have failed the file's checksum at every gateway's next start. | It is refused. |
| The library skips characters outside Base64, so one valid token had endless variants that each cost a signature check. | The token's form is checked first. |
| `restore --credential north` also selected the subjects of an issuer named `north`. | All subjects are `north/`. |
| A signed `"exp": null` threw on the event loop. | It is refused. |
