# read_limits-6. A hosted `show` that resumes prints a damaged patch

**Found by.** An independent tester of the read limits (a model).

**How it showed.** The reader stalled, the draft landed meanwhile, and 77 bytes appeared twice, with exit code 0.

**Cause.** The launcher skipped as many bytes as it had printed, without comparing them.

**Fix.** It keeps a checksum of what it printed. If the next attempt differs there, or ends earlier, the command exits 4.

**Rejected.** Pinning each further input, such as a draft's state, would miss the next one.

**Cost.** One multiplication for each 8 bytes of output; not measured.

**Test.** `ResumedOutputTest`.
