# Long simulation runs and broken builds

CI runs a few hundred to 20,000 seeds of each deterministic simulation. We ran seeds 0 to 99,999 of each, on two commits.

| Test | Subject | 465dddc | ba18947 |
| --- | --- | --- | --- |
| `LogSimulationTest` | Writers, handoffs, takeovers and readers | 100,000 passed | 100,000 passed |
| `SwitchSimulationTest` | Switch, abort and rollback | 100,000 passed | 100,000 passed |
| `JobSimulationTest` | Job commits | 100,000 passed | 100,000 passed |
| `ReplicaSimulationTest` | Replica files, with one replica and with three | 100,000 of each passed | 100,000 of each passed |
| `FenceSimulationTest` | The Kafka fence | 100,000 passed | 100,000 passed |

Neither run found a bug. A run takes about 2.5 core-hours, so we split the seed range over seven machines, with a copy of `Simulation` whose range
starts at a given seed. On one machine, the equivalent is:

```sh
bin/maven -Dquick test -Dtest='*SimulationTest' -Dsimulation.seeds=100000
```

Commit ecbbfee then changed three classes of `writer`. With those compiled into the build of ba18947, the log, switch and job simulations passed
100,000 seeds again. The other two were not repeated.

## Broken builds

At ba18947, all 11 patches of `testing/broken-builds` apply, and the test that each names detects it. At ecbbfee we checked only that they apply.

`successor-before-marker` used to pass on a liveness invariant, which any patch that blocks a writer would break. Removing the standby's
check for a shortened log did not change that. The patch now skips the seeds on which a partition only stays unavailable, and
`FreshReaderHasEveryAckedBatch` reports the loss.
