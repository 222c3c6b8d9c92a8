# Dependencies and their advisories

## Problem

One HTTP/2 request without a token ended a gateway. Netty 4.2.20 passed an invalid header name to
`String.format` as the format, so the name `:%2000000000%` asked for a 2 GB string, and
`-XX:+ExitOnOutOfMemoryError` ended the process. Limits on the header size do not help: the name has 13
bytes. `Http2HeaderTest` reproduced it on a running gateway with a heap of 1 GiB.

## Method

No advisory database or scanner was available. For each library in `cli/target/lib`, the check read the
project's release notes and the commits after our version, as of the first days of January 2027, and searched
public issue threads. An advisory that neither mentions is missed, so run a scanner before a release.

## Results

| Library | Version | Finding | Action |
| --- | --- | --- | --- |
| Netty | 4.2.20 | The header fault. 4.2.22 also closes a connection whose peer does not read TLS control output, stops parsing the body of a request refused through `Expect` as a new request, and no longer leaks a descriptor on a failed accept. No later commit names an advisory. | 4.2.22 |
| netty-tcnative | 2.0.85 | Follows Netty's version list. The BoringSSL inside it was not checked. | 2.0.86 |
| Jackson | 2.22.4 | CVE-2026-142547 (hash collisions of property names), CVE-2026-142546 (repeated buffering), and two in polymorphic typing, which we do not use. | 2.23.1 |
| ratis-thirdparty-misc | 1.1.0 | Shades Netty 4.1.136 and gRPC, from before the header fix. Raft runs on our own transport, and `jdeps` shows that only the unused service stubs of `ratis-proto` refer to a shaded HTTP or gRPC class. The shaded protobuf 3.25.9 parses messages of authenticated gateways only. | 1.1.2 (Netty 4.1.141) |
| PostgreSQL JDBC | 42.7.15 | The newest release. See below, and [the failover fault](postgresql-provider.md). | none |
| Bouncy Castle | 1.87 | The newest release; the history that was available ends in October 2026. It only issues certificates. | none |
| HdrHistogram | 2.2.2 | CVE-2026-14683 to 14686, which are disputed. They need decoded or invalid input, and we decode no histogram. | none |
| Prometheus client, Caffeine, fastutil, SLF4J | 1.10.0, 3.2.4, 8.5.18, 2.0.17 | No later commit or release note that was read names an advisory. The histories of fastutil and SLF4J end in October 2026. | none |

Not checked beyond one search of issue threads: Bucket4j, picocli, Commons RNG and hdds-erasurecode (two
classes of field arithmetic). Not checked: the JDK, the annotation jars, Maven plugins and test libraries.

## Known and without a fixed release

- **The JDBC driver trusts the lengths that a server declares**, up to 2 GB. A [filter](lying-nodes.md#postgresql-messages)
  checks each message before the driver reads it. It mirrors how version 42.7.15 parses, so compare them at an upgrade.
- **Jackson's table of property names** can be made slow or large (CVE-2026-160080, 160388 and 161181, for
  2.23.2). That release was not served on 9 January 2027, in three tries. The release notes and commit titles were read; no exploit was run for the first two rows.

  | Advisory | Fault | Reach |
  | --- | --- | --- |
  | 160080 | Names that collide in the table for bytes | Not reachable. Records, FHIR resources, batches and admin bodies are [parsed without a table](bugs/H12-colliding-keys.md). An envelope ends at its first unknown key, so its table holds at most three. |
  | 160388 | The same in the table for characters, and its merge into the shared table | Not reachable, in the same way. |
  | 161181 | The shared table keeps long names | Not reachable from records or requests: none is parsed with a shared factory, [also in `import` and `export`](bugs/H12-shared-key-table.md). Peers' messages, manifests and a gateway's responses are. |
