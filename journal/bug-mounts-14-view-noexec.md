# mounts-14. `.piton/mount` ignores `noexec`

**Found by.** An independent tester of mounts (a model).

**How it showed.** A job ran a program through that view of a `noexec` mount.

**Cause.** The view lacked the attribute.

**Fix.** It always has it.

**Cost.** None.

**Test.** `MountPointsTest.viewOfTheMetadataRunsNoProgram`.
