# C7. A cache's hung disk blocks later requests

**Found by.** An independent tester of the caches (a model).

**How it showed.** Archives and greps at a region cache got no response while its disk hung.

**Cause.** The read timeout applied only to virtual threads, and only after a stall had been detected.

**Fix.** Every read of a cache that RocksDB's memory cannot answer runs on another thread, and is a miss after 1 s.

**Rejected.** Skipping the disk only during a known stall leaves the first reads hanging, which can stop the tip warmer.

**Cost.** Two thread switches for each read from the disk of a cache.

**Test.** `OffloadedReadTest`.
