# mounts-1, mounts-2. Masks and volumes in a mount are invisible

**Found by.** An independent tester of mounts (a model).

**How it showed.** An update under a mask succeeded, and a later land restored a deleted file (mounts-1). A land omitted the files of a volume, and `unmount` destroyed them (mounts-2).

**Cause.** The scan of a mount skips a directory that has its stamp, and a mount point changes no time above it.

**Fix.** Every directory above a mount point counts as changed. A command reads `/proc/self/mountinfo`. For `unmount`, which runs on the host, the launcher does so and sends only the paths below the mount.

**Rejected.** The host could read the job's table itself, but not from another PID namespace. A container's seccomp filter may deny `listmount`, so the launcher uses it only without `/proc`.

**What remains.** `unmount` by a launcher of 0.7.0, or in a container that has neither, still sees no mount point.

**Cost.** One read of the mount table for each command, and one more operation and flag in the job protocol; not measured.

**Test.** `MountPointsTest`.
