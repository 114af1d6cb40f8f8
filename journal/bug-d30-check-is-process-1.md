# D30. The merge queue lands a draft whose check fails by a signal

**Found by** an independent tester of the clients (a model).

**How it showed.** A check that fails with `kill $$` continued, exited 0, and its draft landed.

**Cause.** The sandbox of D8 ran the check as process 1, for which the kernel drops unhandled signals. The check also inherited that Python
ignores SIGPIPE and SIGXFSZ.

**Fix.** A shell without capabilities is process 1, and runs the check as its child. Both signals get their default action.

**Cost.** One process for each check.

**Tests.** `ReviewTest.queueNeverLandsBothOfTwoDraftsThatFailTogether`, whose failing check now ends by SIGPIPE.
