# mounts-3, mounts-4, mounts-5, review_leads-9. After a reboot a job gets other edits, or loses its own

**Found by.** Independent testers of mounts (models).

**How it showed.** Two containers of one image got each other's edits (mounts-3). After a restart of the helper, an older mount hid a newer one (mounts-4). A killed `piton mount` deleted the saved edits (mounts-5). One that exited 4 left the old revision attached, and its retry exited 1 (review_leads-9).

**Cause.** A saved mount was named by user, inode and birth time, which an image's directory has in every container, and only the first mount got that name. A resumed mount was an ordinary one from before its attachment.

**Fix.** The name includes the id of an overlay, a Btrfs subvolume or a ZFS dataset, and a directory on an overlay is copied up first. Every saved mount keeps the name as a prefix, and a new mount supersedes those of its own boot. If several with written files match, each causes one refusal and none is attached. A resumed mount stays in `saved` until it is attached, and has a mark until a command has reported its local data. With the mark, the end of its namespace saves it again, and a retry continues the check. The names of 0.7.0 are still found.

**Rejected.** An extended attribute as the identity would make a later checkout of that directory work in place. A lasting refusal would stop every job on a shared directory for 7 days. Saving a resumed mount until its `unmount` would fail each later job, not only the first.

**What remains.** If jobs share one directory and only one had written files, the first job to mount gets them. Nothing distinguishes such jobs.

**Cost.** Each mount lists `saved`, and copies up its directory on an overlay; not measured.

**Test.** `MountRebootTest`. Btrfs and ZFS were not tested.
