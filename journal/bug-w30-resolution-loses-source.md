# W30. A file that is renamed again during its resolution loses its history

**Found by** an independent tester of the clients (a model).

**Symptom.** `log --follow` of the landed file had one changeset.

**Cause.** The resolution named a source in the preview, which the rebase's target lacks.

**Fix.** The merge follows files by identity, and `ResolvedStack.findCopySources` finds the source.

**Cost.** None.

**Test.** `UnresolvedMarksTest.fileThatIsRenamedAgainDuringItsResolutionKeepsItsSource`.
