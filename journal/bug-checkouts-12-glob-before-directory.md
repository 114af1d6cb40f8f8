# checkouts-12. With only `bin/piton`, `checkout --glob GLOB DIR` fails

**Found by.** An independent tester of checkouts (a model).

**How it showed.** It exited 1.

**Cause.** The launcher took the glob for the directory.

**Fix.** It skips the value of `--glob`, as that of `--rev`. No other option of `checkout`, `mount` or `unmount` has a value.

**Cost.** None.

**Test.** `ResumedOutputTest.valueOfAnOptionIsNotTheDirectory`.
