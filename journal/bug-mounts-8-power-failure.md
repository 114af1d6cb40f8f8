# mounts-8. A power failure damages a mount's state

**Found by.** An independent tester of mounts (a model).

**How it showed.** After a power failure soon after `update`, or soon after `mount`, the mount returned with a damaged `.piton/state`.

**Cause.** The overlay ignores `fsync`, and only one writer synced through `.piton/mount`. The helper does not sync the first state.

**Fix.** Every sync below `.piton` is repeated through that view, in one place. The helper keeps a copy of the first state in a symlink, which is metadata, and restores it while the file has the same inode and birth time.

**Rejected.** A sync of the first state would add a journal commit to each mount. `syncfs` would wait for every job's outputs.

**Cost.** A mount's transactions now sync as a checkout's do; not measured.

**Test.** `SyncViewTest` and `MountRebootTest.firstStateSurvivesAPowerFailure`.
