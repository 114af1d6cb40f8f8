# mounts-9. A mount whose base a restore lost cannot keep its edits (not fixed)

**Found by.** An independent tester of mounts (a model).

**How it showed.** `update --merge` exited 1 with "changeset does not exist", and `land` advised `update --merge`.

**Cause.** A mount has no copy of its base. After the restore, neither the server nor the host has the trees that only the lost changeset had.

**Fix.** None. The command now says so, and names the remedy: mount main elsewhere, and copy the edited files, which stay readable.

**Rejected.** The plan was to compare the stamps with the target's trees. A test after such a restore showed that the mount cannot even list its root (`EIO`), nor read a file below a directory that the lost changeset changed, unless the kernel had cached it. Every scan needs that listing. Keeping the trees that a mount has read would not suffice: a directory that differs and was never entered could only be replaced whole, at any size. A fix has to put the upper directory over new layers, which the helper cannot do under running processes.

**Cost.** None.

**Test.** The tester's script still fails.
