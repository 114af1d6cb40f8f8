# storage-7 and other faults in what a restore chooses

**Found by** independent testers of the stores' data, of the stores and of the operator's tools (models). R61 and R15 were in the journal.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| storage-7 | A restore took another cluster's history for the continuation | It compared only log indexes | A restore records its source, and the leader uploads that | `ArchiveFaultTest.restoredHistoryContinuesOnlyItsSource` |
| storage-6 | A deleted history was offered, and restored as empty | Its marker stayed | A history without objects is ignored, and a restore must reach an entry | `ArchiveFaultTest.deletedHistoryIsNotOffered` |
| store_leads-9 | One damaged policy of an abandoned history failed every restore | It had one copy, which nothing scrubbed | Policies have two copies, and the scrub repairs those of other histories too | `ArchiveFaultTest.damagedPolicyOfAnAbandonedHistoryHasACopy` |
| store_leads-6, operator-5 | `--to-sequence` dropped the anchor of the Git ids, or an import's Git objects | The replay stopped at the target's land, and those entries follow it | It continues until the next land | `ArchiveFaultTest.restoreToASequenceHasTheWritesBeforeTheNextLand` |
| R61 | Main could end inside a stack | By design | The restore refuses, and names the sequences on both sides | `ArchiveTest.restoresEverySequenceDespiteFailedWritesAndChangesOfLeader` |

**Not fixed.** A restore to a sequence before the anchor's, or into the middle of an import, still lacks those entries: they describe changesets that the restored main does not have.
R15: the restored tip can have a blob that was redacted later. It stays unreadable. Refusing would block a needed restore, and only a land can remove it.
Histories that 0.7.0 restored have no source, and are still matched by their indexes.

**Cost.** A second upload of each policy, and the record `3h`. A restore can no longer take part of a stack.
