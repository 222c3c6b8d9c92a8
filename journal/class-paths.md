# A class path for each program

Release 0.1.0 had one jar whose manifest named every library, and a local cluster gave each node the
caller's class path. A provider node therefore had the keyring's classes, and every node had
`GroundTruthWriter`, which writes which label holds which record. No configuration could reach them, but
a reviewer had to read the code to know that.

| Option | Result |
| --- | --- |
| A manifest `Class-Path` in each program's jar | Not built. `mvn test` makes no jars, so the tests would have needed a second mechanism, and would not have run what users run. |
| A list of file names as a resource, to filter the caller's class path | Not built. It must map `target/classes` to jar names, and breaks when Maven picks two versions of a library for two modules. |
| A directory of jars for each program | Not built. The tarball would hold Netty four times. |
| **`dependency:build-classpath` in each program's module** | Chosen. The tests read the lists as Maven wrote them, and `./vadelma` copies their jars to one directory. |

`vadelma gateway` and `vadelma provider` run the node's main class without picocli. The command line keeps
only the help texts of these commands and of `bench` and `verify`.

`MemoryDisk` is in the simulation, which depends on the provider module, and the provider's own tests need it
too. A test jar was no option, because `./vadelma` builds without compiling tests. The provider's tests compile
that one source file.

`PackageTest` reads the open jars from `/proc/PID/fd` and not the command line, which shows neither a manifest's
entries nor the variable `CLASSPATH`.
