# M9. Renames are traced from before a stack's landed drafts

**Found by:** An independent tester of merges and history (a model).

**Symptom:** Landed drafts renamed `api` and added a new one. An edit of the new file followed the old one.

**Cause:** Every trace started at the stack's base, although a draft's paths are those of its own parent.

**Fix:** A trace starts at the draft's parent. A file that a lower draft added or renamed continues from that draft's counterpart
in `onto`. A file that a lower draft's merge has placed needs no trace.

**Rejected:** Starting every trace at the last land misses a rename between the base and that land.

**Cost:** None.

**Tests:** `FileIdentityTest.tracesEachFileFromWhereItAppeared`.
