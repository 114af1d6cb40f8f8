# R2. A thread dump crashes a busy store

**Found by.** A developer (a model), while measuring [the rate of writes](write-rate.md).

**How it showed.** `jcmd Thread.dump_to_file`, repeated six times, crashed four of five stores.

**Cause.** JDK 25.0.3 crashes in its snapshot of a virtual thread.

**Fix.** The bundled runtime lacks the class that implements this command, so `jcmd` prints a `NoClassDefFoundError` and the node runs on.

**Rejected.** `DisableAttachMechanism` would also end flight recordings and `Thread.print`. A later JDK was not tried.

**Cost.** No command lists a node's virtual threads.

**Test.** `MonitoringTest.runtimeRefusesTheThreadDumpThatCanCrashIt`.
