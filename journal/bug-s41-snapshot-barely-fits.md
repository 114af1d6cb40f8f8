# S41. A lagging store never catches up if the snapshot barely fits

**Found by** an independent tester of the stores (a model), as a lead from reading. It was reproduced on 0.5.0 with a tmpfs whose free space equalled the snapshot's blocks.

**How it showed.** Every file arrived, and the manifest then failed with ENOSPC. The download was repeated without end, although the store could have deleted its own state.

**Cause.** The check of the free space counted only the missing bytes of the files. With none missing it passed on a full disk, so `SpaceRecovery` saw no oversized snapshot.

**Fix.** The check adds a block for each missing file, the files that a load copies, and 1 MiB.

**Cost.** A snapshot that would leave less than about 1 MiB free counts as oversized.

**Test.** `SnapshotDownloadTest.snapshotIsOversizedUnlessItsManifestAndItsLoadFitToo`.
