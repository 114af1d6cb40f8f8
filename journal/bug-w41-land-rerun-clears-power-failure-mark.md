# W41. After a power failure during a land, its rerun lets a damaged file land

**Found by** an independent tester of the clients (a model), with an ext4 image that was shut down without its data.

**Symptom.** The power failed while a land waited for its response. The rerun made the truncated file `modified`, and the next land emptied
it on main.

**Cause.** A successful land cleared `unresolved` for all of its paths, including the marks that the reboot had added since the request was
built. And a landed edit that the disk had lost entirely got no mark, since it equalled the old base.

**Fix.** After a reboot, every path of a pending land is marked. Its success clears the mark only where the disk has what landed.
`status` lists those paths even if they equal the base; without that, another tester confirmed one unseen with `--resolved`.

**Cost.** A land hashes its unresolved files once more. One that is edited between `land --resolved` and its rerun needs `--resolved` again.

**Test.** `UnresolvedMarksTest.fileThatIsDamagedWhileItsLandIsPendingNeedsReviewAfterTheRerun`.
