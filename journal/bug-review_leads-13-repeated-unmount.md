# review_leads-13, ffiles-4, flate-2. A repeated `unmount` fails

**Found by.** An independent tester who followed other testers' leads (a model).

**How it showed.** The host restarted after the helper had removed the mount, and the repeated command exited 1.

**Cause.** The repetition found no mount.

**Fix.** The `unmount` of an empty directory succeeds. It first brings back a mount from before a reboot, and treats that as any other: the first fix did not, so `--clean` discarded nothing, as an independent tester of the fix (a model) found (ffiles-4). Another such tester showed that a signal then left the temporary, empty mount behind (flate-2). A signal now lets the command finish, and `mount` replaces such a mount after a kill.

**Rejected.** A note in the launcher covers its own repetition, but not the retry of exit code 4.

**Cost.** That case mounts and unmounts the empty changeset.

**Test.** `MountRebootTest.resumedMountThatWasNotReportedIsSavedAgain` and `unmountAfterARebootRefusesOrDiscardsTheSavedEdits`.
