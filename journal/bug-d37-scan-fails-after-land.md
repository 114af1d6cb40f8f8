# D37. The rerun of a land lands, and then exits 1 without the id

**Found by** an independent tester of the clients (a model).

**How it showed.** A failure of the scan ended the command after its request had succeeded.

**Cause.** The scan only chooses a warning, but nothing caught its exception.

**Fix.** Its failure becomes part of the warning.

**Cost.** None.

**Tests.** `PendingLandTest.rerunReportsTheLandAlthoughItsScanFails`.
