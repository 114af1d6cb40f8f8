# M41. A lower draft of a resolved stack has a file twice, or lacks it

**Found by:** 148,000 further seeds of `StackRebasePropertyTest`, and then three additions to that test: a check of duplicates after `add_add` conflicts, a check
that each draft keeps its own lines, and a workload in which renames replace files and resolutions move them.

**Symptom:** After a resolution, a lower draft that landed alone was wrong in one of these ways:

| The lower draft | Trigger |
|---|---|
| Had a file at two paths | An upper draft moved it to the path of an `add_add` conflict, or a resolution moved it without `copy_from` |
| Lacked a file that it had added or edited | The file conflicted there, and collided with another at the top, or had no free path |
| Lacked a file of main | The resolution moved that file to a new path, which appeared only with the other file's first conflict |

**Cause:** The resolution of a path that two files share may hold the lines of either. It was written at the first collision at that path, whichever
files collided, and each file was then placed on its own.

**Fix:** The files that share resolutions form a group, with the new files that hold them. A draft has all of a group's resolutions and no other copy of its
files, or none of them (`ResolvedStack.putAsInTopDraft`). The rename detector assigns a new file without `copy_from` to its conflict.

**Failed attempts:** Applying the resolution only where the same two files collide left lower drafts without their edits, in 67 of 15,000 seeds. Applying it at
each file's first conflict moved an upper draft's rename down even where main's file could stay. A tester of the fix (a model) found a third copy where a deleted file's
conflict had the path of another file, whose resolution it took (`deletedFileOfALowerDraftDoesNotTakeTheResolutionOfAnother`).

**Cost:** A lower draft that has no path for a file of its own is a 400, as [M20](bug-m20-valid-resolutions-rejected.md) is for a file of main. It had
silently passed the file to a later draft. That is about 1 in 2,000 conflicting stacks of the test on 11 paths, and 1 in 470 if renames replace files.

**The oracle:** A file that both sides lack in the end has no blob in the conflict at its path, so the test cannot tell that it was reported. It is no longer exempt: it must
equal the model up to one draft, and be absent from there on. `listBlockedIds` adds the collisions with conflicting files, which the model's trees omit. Such a file is
compared less exactly only if a conflict is reported at its path. The new workload widens both rules, since it reuses the paths of deleted files.

**Tests:** `StackRebasePropertyTest`, and in `StackResolutionTest` `lowerDraftDoesNotRepeatAFileThatAnUpperOneMovesToItsConflict`,
`lowerDraftKeepsItsEditOfAFileThatAnUpperOneMovesToAConflict`, `lowerDraftKeepsAFileOfMainThatTheResolutionMoves` and
`lowerDraftWithoutAnyPathForItsNewFileIsResolvedSeparately`.
