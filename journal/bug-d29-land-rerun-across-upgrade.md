# D29. The rerun of a land has a wrong result across a client upgrade

**Found by** two independent testers of earlier fixes (models), as leads.

**How it showed.** `land --draft --require-unchanged` landed with 0.2.0, and its rerun with 0.3.0 exited 3. And after a pending land of
0.2.0, a land of another path with the same message exited 0 without landing it.

**Cause.** The fix of D22 changed the default key. A record of 0.2.0 identifies its command only by the message.

**Fix.** After a conflict of a draft that has landed, the command sends the earlier key, which can then only replay. A rerun's paths must
cover the recorded files.

**Cost.** One more request after such a conflict.

**Tests.** `PendingLandTest`: `guardedLandFindsItsResultUnderTheKeyWithoutGuards` and `pendingLandWithOnlyAMessageIsNoRerunOfOtherPaths`.

**A variant.** An independent tester of drafts (a model) showed that any paths matched such a record of a draft, since only a change's files were
compared with them. The draft's files are now read. The test is the draft case of `pendingLandWithOnlyAMessageIsNoRerunOfOtherPaths`.
