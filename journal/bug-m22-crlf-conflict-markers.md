# M22. Conflict markers in a CRLF file end with a bare LF

**Found by:** An independent tester (a model).

**Symptom:** After `update --merge`, a CRLF file had mixed line endings. So had a union of two unterminated last lines.

**Cause:** `TextMerge` always wrote LF.

**Fix:** As in Git, it writes CRLF if the base's first line has it, and neither side's preceding line ends with a bare LF.

**Cost:** None.

**Tests:** `ThreeWayTextMergeTest.markersAndUnionsUseTheLineTerminatorOfTheFile`.
