# W29. A copy with conflict markers lands once its conflict has ended

**Found by** an independent tester of the clients (a model).

**Symptom.** After `discard` of the last unresolved path, or an update away from a conflicting rebase, a moved or copied file landed with
its markers.

**Cause.** A commit looks for markers only while some path is unresolved.

**Fix.** Before a discard, a partial commit or an update can end a conflict, every other changed file with markers becomes `unresolved`.
Checking every commit was rejected, since a test's data may hold markers.

**Cost.** While a conflict exists, those commands read every changed file.

**Test.** `UnresolvedMarksTest.copyWithMarkersOutlivesItsConflict`.
