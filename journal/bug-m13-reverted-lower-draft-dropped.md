# M13. A wholly reverted lower draft is dropped if another landed with it

**Found by:** An independent tester of merges and history (a model).

**Symptom:** The rebase of a third draft lacked the reverted first draft's file.

**Cause:** Only whole suffixes of the landed drafts were tested, the result was the length of a prefix, and history was searched
only if the whole stack had landed, for 32 changesets.

**Fix:** `LandedDrafts` decides for each draft, alone and with the later lands that share its files. An inverse that already holds
at the last of those was the stack's own work. The search has no limit: it goes backward from `onto`, and one file in which the
inverse has an effect rules out every changeset since that file's last change.

**Rejected:** Testing each draft only alone restores a temporary file that the next landed draft deleted.

**Cost:** For a landed draft, one merge for each later changeset of one of its files.

**Tests:** `LandedDraftsTest.appliesARevertedDraftBelowALandedOne` and `findsARevertThatLaterEditsHide`.
`keepsDeletedAFileThatTheLandedStackDeleted` and `appliesDraftsThatLandedApartAndWereRevertedTogether` guard what worked before.
