# The acceptance tests on the oblivious engine

The oblivious engine may become the default only when the acceptance tests pass on it with their limits, timing and seeds unchanged.

## Selecting the engine

```sh
VADELMA_DEFAULT_ENGINE=oblivious ./vadelma test --module acceptance RecoveryTest
```

`ShardSettings` reads the variable for `DEFAULT` and for the constructors without an engine. That is the line that a change of the default
edits, so a run shows what that change would do. A cluster stores its engine at creation, and ignores the variable afterwards.
The variable goes with the `engine` setting.

| Option | Why not |
| --- | --- |
| A system property that `TestCluster` reads | It misses the tests that run `init`, `cluster start` or `demo` as commands, the fault scenarios, and scripts outside the project. |
| Reading the variable in `Deployment.create` | Tests that pass a whole `ShardSettings` set every key, and so would select the paged engine again. |
