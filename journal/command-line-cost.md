# The cost of `get` and `import`

The figures for `get` are CPU time on a 32-core machine with a load average of 50 to 110, which about doubles
them. Only alternating runs can be compared.

## `get`

`java --version` took 0.07 s, `get --help` 1.05 s and `get` 2.3 s. The command loads 4,025 classes, 95% of
them from the class archive. No library dominates: picocli, Jackson, Netty and the TLS handshake each
take a part. The C1 compiler reported 1.1 s for 1,637 methods.

| Option | Median of 7 runs, s | Without it, s |
| --- | --- | --- |
| **One compiler thread**, three alternating pairs | 2.27, 2.30, 2.28 | 3.00, 3.03, 3.00 |
| An AOT cache instead of the class archive | 2.21 | 2.27 |
| Netty without epoll | 2.18 | 2.27 |
| Netty without JFR events | 2.22 | 2.27 |
| Huge pages and a young generation of 16 MB | 2.26 | 2.33 |
| The interpreter only | 3.37 | 2.33 |

## `import`

Parsing was the first guess, but it is a small part of the profile. With 151,632 FHIR records, the reading
thread was parked for 9.2 of 14.5 s. Lines leave the window in order, and the window was as long as
`--concurrency`, so one slow store at its start stopped all later lines. A semaphore now counts the
stores in flight, and the window is 8 times as long. The gain in rate is not measured.
