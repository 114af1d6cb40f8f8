# M41. A lower draft of a resolved stack duplicates a file that main moved

**Found by:** 148,000 further seeds of `StackRebasePropertyTest`, of which 12 failed. As many with edits of lines alone all passed.

**Symptom:** Main moved a file to a path at which a lower draft added another, which an upper draft deleted. After the resolution, the lower
draft had main's file at both paths, and at the new one with a later draft's edits.

**Cause:** The resolution was written whole as that of the two files' collision. It is a version of main's file alone, which then found its
path taken and went back to the old one.

**Fix:** A file that the top draft lacks leaves such a path to the file whose version the resolution is.

| Seeds | Defect |
|---|---|
| 3 | This bug. The oracle failed on them for the next reason, and had no check of duplicates |
| 1 | The oracle: its trees omit a file that conflicts, so it missed that the lower draft's new file collides with it |
| 8 | The oracle: it identifies reported files by their blobs. A file that both sides deleted in the end has none, if another conflict has its path |

**Rejected:** Forbidding duplicates after an `add_add` conflict too. Its resolution may join two files and takes effect at the first collision, which can
precede the move of one of them. That file is then kept beside it, since the alternative loses lines.

**Cost:** None.

**Tests:** `StackRebasePropertyTest.twoConflictsShareAPath`, and `checkNoDuplicates` for every seed.

**Still open:** After an `add_add` conflict, the lower draft has the moved file at both paths
(`known-bugs/rebases/lower_draft_duplicates_file_after_add_add.py`).
