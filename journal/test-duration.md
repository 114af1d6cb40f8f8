# The duration of the checks

`.ci/run` took 18 minutes on 32 cores, mostly with few of them busy. The first column is from one run's log; no test was changed or removed.

| Step | Before | Change | After |
|---|---|---|---|
| System tests | 482 s. `SimulatorTest` took 355 s and started late. All classes sum to 1,632 s, on 6 JVMs | Four classes, and the packages `sim` and `server` start early | The four took 135 s together, at a load average over 100. The step needs at least 272 s |
| The store's tests | 85 s in one JVM, since another could take a stopped store's port | Each JVM has its own loopback address | Not timed on an idle machine. The longest class took 16 s before |
| The model check | About 60 s, on one core | Runs beside the static checks and the build | No time of its own |

That is 4 to 5 minutes by calculation. On two cores the tests still run in one JVM.

More JVMs, and modules in parallel, were not tried: tests with real timeouts would share the cores with more clusters.
