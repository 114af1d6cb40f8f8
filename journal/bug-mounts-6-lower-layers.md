# mounts-6, mounts-7. A mount needs another job's changeset

**Found by.** An independent tester of mounts (a model).

**How it showed.** In an outage, a mount could not read files that the host had cached (mounts-6). After a restore, the mount of a surviving changeset failed for good (mounts-7).

**Cause.** A mount lay over whichever trees earlier jobs had mounted, also later changesets and drafts. A lookup in a directory that differs reads those trees, and nothing had fetched them.

**Fix.** Only a landed ancestor is a lower layer, so a history that keeps the changeset keeps its layers. For each directory whose own tree is cached, `mount` loads the lower layers' trees and symlinks. If that fails or takes 1 s, the mount gets one layer.

**Rejected.** Pins in memory do not survive the restart that a restore involves. Fetching every tree that differs would make each host follow the whole repository.

**What remains.** A directory that another job brings into the cache after the mount, and that no mount reads before an outage, can still miss a lower tree. Mounts that 0.7.0 created keep their layers.

**Cost.** A changeset that is older than every retained layer, and the first one on a branch, gets a new base and so cold kernel caches. A draft reads its parents. In an outage, a mount can take 1 s longer. Not measured.

**Test.** `LowerLayersTest`, and the ancestry check of `LayerPlannerTest`.
