# store_leads-1, store_leads-2. After a recovery from a minority, a restore returns what main had lost

**Found by** an independent tester of the stores (a model).

**How it showed.** Two of three stores lost their disks, and main resumed from the third, which had missed some entries. A later restore from the bucket exited 0
at the lost tip, without 25 later lands, while the lag read 0 (store_leads-1). In another run it lifted a later redaction and revocation, and `--to-sequence 3` returned a lost changeset (store_leads-2).

**Cause.** The new log reused the lost one's indexes and policy versions under the same keys. The leader compared only the bucket's last entry, and after a mismatch began a new run
that left no gap, so the lost checkpoint stayed its base. The lost policy had the higher version.

**Fix.** `ArchiveComparison` compares the bucket with a new leader, after a read index: its last index, its policy, its checkpoint's tip, and its entries back to one that has a time or a random value.

| Result | The leader |
|---|---|
| The log has those entries | Continues |
| Nothing differs, but the log has dropped them, or they are damaged | Continues, and counts the backup as current only after a new checkpoint |
| Anything differs | Continues in the next *fork*, a directory of its own. A restore takes the last fork, with only that fork's policy |

A fork records the last land that it shares with its predecessor, so `--to-sequence` still reaches the earlier sequences.

**Rejected.** A digest that chains the segments only detects the mix, and 0.7.0 cannot read such segments. A fork for every case that cannot be proved would leave a directory that is never pruned after each long outage.
Uniting the policies of both forks would bring back redactions that production has lifted.

**A wrong guess.** The first version searched for the shared land only in the last fork. After two losses in a row that fork had none, and the seeded test found sequence 1 out of reach.

**A regression (fstores-2),** found by an independent tester of this fix (a model). A leader of 0.7.0 uploads the policy again without its new fields, so the next leader of 0.8.0 forked. A later leader of 0.7.0 continued the original,
and a restore took the stale fork. Policies are now compared by what both releases keep, and nothing forks below cluster version 8: the backup fails with an infinite lag instead. `policyThatAnEarlierReleaseUploadedAgainCausesNoFork` shows the first part.

The same tester found that a loss of over 256 segments left no shared land, so `--to-sequence` needed `--history` (fstores-3). A binary search over the older segments now follows; `sharedSequencesStayWithinReachAfterALongLoss` tests it.

**Cost.** A new leader reads one more listing and three more objects, and takes a read index. An idle cluster whose bucket ends with a checkpoint uploads another after each election.
The objects `tips/` and `fork/point` are new; 0.7.0 ignores them, and lists a fork as a second history. Speed was not measured.

**Test.** `ArchiveForkTest`.
