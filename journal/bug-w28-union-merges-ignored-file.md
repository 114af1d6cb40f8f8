# W28. A union merge puts an ignored file on main

**Found by** an independent tester of the clients (a model).

**Symptom.** Main added a `merge=union` file at the path of an ignored one. An update merged the secret into it, and the next land published
it.

**Cause.** An ignored file at an incoming path enters the merge as an addition, and a union never conflicts.

**Fix.** Such a file is a conflict unless the result equals main's version.

**Cost.** None.

**Test.** `UnresolvedMarksTest.unionMergeOfAnIgnoredFileIsAConflict`.
