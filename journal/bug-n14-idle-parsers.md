# N14. Finished commands' arguments fill a host's heap

**Found by.** An independent tester of jobs (a model).

**How it showed.** Each `log` with 20,000 paths left 7 MB in the heap.

**Cause.** A pooled parser keeps the values of its last command.

**Fix.** A parser returns to the pool only after at most 32 arguments of 4,096 characters in all.

**Cost.** A command with more builds a new parser.

**Test.** `CommandRunnerTest`.
