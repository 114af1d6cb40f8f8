# store_leads-3, store_leads-4, store_leads-5, store_leads-7. Sealing stops, and the disk fills

**Found by** an independent tester of the stores (a model).

**How it showed.** On a disk of 640 MiB with eviction, every land ended with a 429 or ENOSPC.

| Id | Trigger | Cause |
|---|---|---|
| store_leads-3 | A burst of lands | Lands were admitted down to the reserve, and sealing needed more than the reserve |
| store_leads-4 | One land whose blame takes minutes | Sealing waited for the derivation without a limit |
| store_leads-5 | An outage of the bucket | A failed eviction ended the pass before it sealed |
| store_leads-7 | The bucket's directory hangs on a follower | The sealer's only thread polled that follower for ever |

**Fix.**

- While a store with a low disk has space to free, the leader limits all writes to the lowest rate that a store reports: its space above two ranges, divided by 20 s, and at least 1 MiB/s. Small writes pass large ones.
- Sealing and the rewrite of blob files may use half of the reserve.
- On a low disk, sealing passes a derivation that has stalled for 5 s, and any derivation once the space is critical.
- Each step of a pass fails and is retried alone. The upload for an eviction runs on another thread, and a peer's check has a timeout.

**Rejected.** The imports' rule, that a write waits until the store has settled. A small disk is nearly always low, so every land would wait for a pass. A rate of 0 would let one follower stop main.

**A regression (fstores-1),** found by an independent tester of this fix (a model). A store whose sealing *failed* counted as freeing space, so one full follower held all writes to 1 MiB/s. A store now sets a limit only above its reserve,
and only while a range, an upload, a rewrite or a snapshot is under way and has not just failed. The first version of the test had asserted the wrong behavior; it is now `limitsWritesOnlyWhileItCanFreeSpace`.

**Not done.** One changeset's blame still has no budget, so later blame waits for it.

**Cost.** In the tester's burst, 1,200 MiB landed within the script's 110 s, at a load average above 70 on 32 cores, and 515 MiB stayed free. A derivation that sealing has passed reads packs, which is slower.
The leader asks each store for its rate at most four times a second, and only after 256 KiB of writes. A store of 0.7.0 reports none.

**Test.** `LowDiskTest` and `WriteThrottleTest`. No test of CI fills a real small disk.
