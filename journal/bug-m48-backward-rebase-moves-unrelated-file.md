# M48. A rebase onto an older revision moves an unrelated file

**Found by:** An independent tester of the fix of [M47](bug-m47-rename-moves-new-file-at-vacated-path.md) (a model). Release 0.5.0 has it too.

**Symptom:** After `onto`, main adds `c`, deletes `b`, and renames `c` to `b`. A draft renames that `b` to `m`. Its rebase onto `onto` is a 200 that moves the old, unrelated `b`.
The same trees in forward order give a conflict.

**Cause, by reading:** `RenameTrace` marks the old path of a renamed and removed file only in its forward trace.

**Open:** No fix was attempted. The backward trace needs the same rule for a file whose renames end at its addition.

**Test:** `known-bugs/stores/backward_rebase_moves_unrelated_file.py` is expected to fail.
