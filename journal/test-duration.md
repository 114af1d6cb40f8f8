# The duration of the checks

`.ci/run` took 18 minutes on 32 cores, mostly with few of them busy. The first column is from one run's log; no test was changed or removed.

| Step | Before | Change | After |
|---|---|---|---|
| System tests | 482 s. `SimulatorTest` took 355 s and started late. All classes sum to 1,632 s, on 6 JVMs | Four classes, and the packages `sim` and `server` start early | The four took 135 s together, at a load average over 100. The step needs at least 272 s |
| The store's tests | 85 s in one JVM, since another could take a stopped store's port | Each JVM has its own loopback address | Not timed on an idle machine. The longest class took 16 s before |
| The model check | About 60 s, on one core | Runs beside the static checks and the build | No time of its own |

That is 4 to 5 minutes by calculation. On two cores the tests still run in one JVM.

More JVMs, and modules in parallel, were not tried: tests with real timeouts would share the cores with more clusters.

## Phases side by side

By 0.6.0 the run had grown to 1,604 s: `scripts/test` linted, built, and tested 21 modules one after another, and the contract and up to 10 minutes of
scripts of known bugs followed. Those scripts could never fail the run. No test was changed or removed here either.

| Phase | Start, s | Duration, s | How it became independent |
|---|---|---|---|
| Build; model check | 0 | 42; 46 | |
| Contract | 42 | 59 | It needs only the distribution |
| Lint | 42 | 319 (96 alone) | It compiles a copy of the sources. It used to delete the classes, so that the build followed it |
| Packaging | 361 | 205 | It rebuilds the distribution, so it uses that copy too |
| Module tests | 59 | 435 | `compile surefire:test` with the compiler and the resources skipped writes nothing, so two Maven runs share one checkout. Three modules at a time |
| System tests | 59 | 687 | The same |
| All | | 746 | |

That is one run on 32 cores, which other builds shared at a load average of up to 102. Nothing timed out. The system tests are the critical path: their classes
sum to 3,280 s on 6 JVMs, and the longest takes 309 s. They now get 8 JVMs.

- **One reactor with `--threads`** was the obvious form, but Maven orders tests as it orders compilation. The system tests would still have waited for the chain from `model` to `cli`.
- **`surefire:test` alone** cannot resolve the other modules: Maven 3.8 offers a module's classes only after that session has run its `compile` phase.
- Packaging first followed the lint in the same copy. On an overloaded machine the lint took 981 s and that pair became the critical path, so each has its own copy.
- **Sharing every core** failed at a load average of 220 to 290: leaders of in-process Raft tests stepped down, and two tests without any network timed out. `nice` did not help. Each node calls `setsid`, and Linux's
  autogroups share the CPU among sessions first, so 18 test JVMs together weighed as much as one node. The system tests now leave a quarter of the cores free, and two modules run at a time.
- Below 8 cores the phases run in turn.

The time that this freed goes to `RollingUpgradeTest`, the first test that can fail with two releases running. Building 0.6.0 for it takes 15 s beside the other phases.

With those changes, and the tests of mounts, the Git remote and regions added, a run took 647 s: system tests 597, module tests 466, lint 351 and packaging 264. Other tests shared its first five minutes.

`--fail-at-end` skips the modules that depend on a failed one. Two overloaded runs therefore hid a real failure in `cli` for an hour.
