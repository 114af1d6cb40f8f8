# W42. `land --resolved` after a power failure confirms damage that nobody saw

**Found by** an independent tester of the clients (a model), with an ext4 image that was shut down without its data.

**Symptom.** The user resolved a conflict, and the power failed. `land --resolved`, as the first command after the reboot, also emptied another
author's file on main.

**Cause.** One command both marked the truncated file and accepted `--resolved` for it.

**Fix.** A reboot's marks count as reported only once `status` has listed them, or a commit or land has exited 3 with their names. Refusing only in
the command that sets the marks was rejected: `piton update && piton land --resolved` would pass it.

**Cost.** A new optional file, `.piton/unreported-reboot`. After a reboot, a script's first `--resolved` exits 3 unless `status` precedes it.

**Test.** `UnresolvedMarksTest.resolvedConfirmsNoChangeOfARebootThatWasNeverReported`.
