# review_leads-13. A repeated `unmount` fails

**Found by.** An independent tester who followed other testers' leads (a model).

**How it showed.** The host restarted after the helper had removed the mount, and the repeated command exited 1.

**Cause.** The repetition found no mount.

**Fix.** The `unmount` of an empty directory succeeds.

**Rejected.** A note in the launcher covers its own repetition, but not the retry of exit code 4.

**Cost.** None.

**Test.** `MountRebootTest.resumedMountThatWasNotReportedIsSavedAgain`.
