# C11. Shared caches lose objects of the tip, and never reload them

**Found by.** An independent tester of the caches (a model).

**How it showed.** After the disk had turned over, dropped writes or been deleted, an outage made the tip unreadable.

**Cause.** The tip was walked only at the start and after a gap in the feed, and the walk did not check the disk.

**Fix.** `TipWarmer` walks the tip after new objects of half a generation, and after a fault of the disk. It writes each object that the disk lacks or will evict next, and waits for the write queue. A walk that evicts is repeated up to three times.

**Rejected.** Counting the warmer's own loads would make a tip near the capacity rotate for ever.

**Cost.** One read of the whole tip for each eighth of the capacity that is written.

**Test.** `OutageTest.tipIsRewrittenBeforeHistoryEvictsIt` and `historyTriggersWalkThatKeepsTheTip`.
