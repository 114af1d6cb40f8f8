# J12. `checkout -` and a file size limit end differently in the launcher and in a JVM

**Found by** an independent tester of jobs (a model), as leads.

**Symptom.** With only `bin/piton`, a checkout into a directory named `-` exited 1. Under `ulimit -f`, `piton cat FILE >out` ended by SIGXFSZ,
where a JVM exits 1.

**Cause.** The launcher took `-` for an option, and ignored that signal only in a checkout.

**Fix.** `-` is an argument, and the signal is ignored in every relayed command.

**Cost.** None.

**Test.** `HostedFaultsTest.directoryMayBeNamedByAHyphen` and `CallerContextTest.launcherFailsAtAFileSizeLimitAsAJvmDoes`.
