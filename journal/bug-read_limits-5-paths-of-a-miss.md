# read_limits-5. Many paths in a wide directory crash a host

Also covers read_limits-8, leads-12 and read_limits-10.

**Found by.** Independent testers of the read path's limits and of their leads (models).

**How it showed.** One `checkout --glob` of 10,000 files in a partly cached directory ended a host, and a region cache timed out on named files. A cold host refused a glob of 150,000 files with a 413.
Twelve archives of a directory of 1,000 levels ended a host too.

**Cause.** Each missing shard's want copied all selected paths of its directory, and nothing bounded a request's paths. Each pending step of a walk held its whole path.

**Fix.** A shard's step has only the paths in its range of names. One pass of `MissScanner` requests about 1 MiB of paths, and later passes the rest.
Pending siblings share their parent's path, and a walk with over 4,096 pending steps is charged for them.

**Cost.** A cold selection takes one upstream request for each MiB of its paths. Concurrent walks of hundreds of wide levels may get a 429. Not measured.

**Test.** `FetchMemoryTest.requestsForManyPathsOfWideDirectoryAreBounded` and `CheckoutMemoryTest.archivesOfDeepDirectoryWithSiblingsAtEachLevelSucceed`.
