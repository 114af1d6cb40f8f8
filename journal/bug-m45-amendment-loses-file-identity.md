# M45. The rebase of an amendment edits the wrong file, or drops a deletion

**Found by:** The fixer of the merge engine (a model), with a new property test of two versions of a change, their lands and reverts.

| Symptom | Cause | Fix |
|---|---|---|
| Both versions renamed files, and the amendment overwrote one that main had moved, without a conflict | A record of the amendment was discarded if the older version had touched its path | The records of both versions are composed |
| An upper draft moved or edited another file | Its trace continued at the same path of the change's latest land, although another land had put the file there, and main or that land had moved it since | The trace continues there only if that land has the same content there, or adds the file. Otherwise it follows the records |
| A file was duplicated, restored, or kept although the amendment deleted it | The temporary base lacked each file that conflicted in it, even by `directory_rename`. That forces no conflict if the amendment lacks the file, or main has moved it | Directory renames are ignored in the base, a conflicting file has a placeholder there, and a new file replaces what is in its way |

**Failed attempts:** The trace of an added file first continued at the first changeset that added its path. A tester of the fix (a model) showed that this can be
another file, which main has moved since. It now continues only at a land of the same change (`StackResolutionTest.upperDraftEditsTheFileThatTheResolutionOfALowerOneKept`).
That tester also kept a file at both paths of the older version's rename, which the composed records took for a move back, with main's edit. The file now stays at the new path
if the detector recognizes it there (`LandedDraftsTest.amendmentThatKeepsBothPathsOfARenameLeavesTheEditOfMainAtTheNewOne`). Nor does it move back to a path at which the draft has
unrelated content (`amendmentDoesNotMoveAFileBackToAPathThatHoldsAnother`). An upper deletion was also lost, because the amendment's land had no record of
its move of a file that the older version added. Detected renames are now recorded (`amendmentRecordsTheRenameOfAFileThatItsOlderVersionAdded`).

**Disproved:** An edit that main made before the older version landed is no part of that land. An amendment that withdraws it rightly leaves it.
Seed 237964, the only failure among 300,000, is a conflict that the model lacks. A land moves a file and adds a new one at its old path, which by the documented rules is no recorded rename.

**Cost:** The trace reads a land's file list where a renamed or added file has other content than in the draft.

**Tests:** `AmendmentPropertyTest` and `LandedDraftsTest.amendmentConflictsInAFileThatItsLandedVersionResolved`.
