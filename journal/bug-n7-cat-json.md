# N7. Concurrent `cat --json` end a host

**Found by.** An independent tester of the limits (a model).

**How it showed.** 48 hosted `cat --json` of 1 MiB of control characters ended the host.

**Cause.** Each held several copies of the escaped text, six times the size, while it waited for its job.

**Fix.** Content, messages and blamed lines are escaped and written 2,048 characters at a time.

**Cost.** None.

**Test.** `HostedMemoryTest.concurrentJsonOfEscapedFileIsExact`.
