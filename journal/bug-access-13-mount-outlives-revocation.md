# access-13. A mount reads new files after its token is revoked

**Found by.** An independent tester of access (a model).

**How it showed.** A job read a new file through its mount 5 s after its host rejected its token.

**Cause.** The host kept no token for a mount, and all mounts share one FUSE file system.

**Fix.** `MountOwners` records the claims of each mount's token in a file of the helper, and checks them after each change of the policy or the keys. The helper then puts a fanotify mark on that overlay, and denies each open, except of a file that the job created, or edited before the revocation. Those can still be copied or landed with another token.

**Rejected.** Detaching the overlay leaves it usable for a process inside. Denying FUSE requests by the caller's namespace misses pages that other jobs have cached. A view for each token would end the sharing of directory entries between jobs.

**Cost.** One small file for each mount; opens in other mounts reach no helper. It needs `CONFIG_FANOTIFY_ACCESS_PERMISSIONS`. Names, symlinks and open files stay readable, and the mark ends with the helper.

**Test.** `MountFaultsTest`.

**Follow-up.** An independent tester of these fixes (a model) found that no token could land the edits if the repository has a `.gitignore` (faccess-5). Commands now read an unchanged `.gitignore` or `.gitattributes` that the mount refuses from the repository.
