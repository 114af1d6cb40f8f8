# N1. Small requests to land one large draft end every store

**Found by.** An independent tester of the limits (a model).

**How it showed.** 48 lands of one draft of 500,000 files, of 110 bytes each, ended three stores with `OutOfMemoryError`. So did drafts with long paths or with 499,000 guards.

**Cause.** Every replica collected and sorted all paths of the stack to weigh it, before admission. The weight counted paths and not their length, and 4,096 writes of up to 20,000 paths were admitted at once. A draft that could not be read weighed 0.

**Fix.** `LandWeigher` streams the file lists, 16 readers at a time, and takes guards above 256 KiB as large without parsing them. The weight includes the length of paths and directories. The leader weighs an unreadable draft again after a read index. `Admission` charges writes of 33 to 20,000 files to 1/8 of the heap.

**Rejected.** Weighing by `DraftStack.countFiles` misses long paths and guards.

**Cost.** A write with over 2.5 MB of paths runs alone. A medium write may wait 2 s, and then gets a 429.

**Test.** `StoreMemoryTest.concurrentLandsOfLargeDraftAreAdmittedByTheirSize`.
