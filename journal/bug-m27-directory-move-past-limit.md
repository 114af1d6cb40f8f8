# M27. A directory move misses conflicts past 100,000

**Found by:** An independent tester who followed the leads of a diagnosis (a model).

**Symptom:** Main added 100,010 files to a directory that a draft moved. The 409 named 100,000, and the other 10 stayed behind.

**Cause:** The comparison stopped at its limit without an error.

**Fix:** More changes than the limit are a 413.

**Cost:** Such a draft cannot be rebased, and must be created again.

**Tests:** `FileIdentityTest.changesPastTheBudgetHideNoConflict`.
