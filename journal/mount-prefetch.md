# Fetching ahead for mounts

A miss blocks a job for a round trip to the region cache. Reading 29,857 files in 5,429 directories one miss at a time would take 35,000 of them. Figures are from 32 shared cores at a load
average of 35 to 145, with the host's objects in RocksDB unless stated, so counts are more reliable than times.

| Mechanism | By itself |
|---|---|
| A miss fetches its small siblings, and counts as 1 MiB toward each directory above, which is fetched whole once its credit covers its size | A cold host that reads a scattered 10% sends 364 upstream requests for 56 MB, where the tip has 179 |
| A mount fetches the new versions of the paths that earlier jobs read, a level at a time | After a land of 30 files, a job that reads 10% sent 184 upstream requests, nearly all of which it waited for. Now it sends 17, and waits for 2 or 3 |
| The helper reads named paths into the kernel's caches, a batch of 8 MiB after its fetch | A first job that names and reads everything took 5.8 s instead of 10.2, on a host that had the objects. On a cold one it gained nothing: 14.7 s against 14.8. With the cache's new disk and a quiet machine, naming the paths takes a cold job from 7.0 s to 3.0, fetch and readahead together |

The credit is the rule of renting or buying: it needs no guess about the job, and what it wastes is bounded for each miss.

## What failed

- **Credit for every miss.** On a warm host the only misses are changed objects, and each made it walk a megabyte of cached neighbors at every level: 1,173 ms of the host's CPU for a job of 1,430 requests. A miss in a delta directory now earns none.
- **Comparing with the base.** What a job read in a directory that the base lacks was never fetched ahead. The comparison is with the previous mount's tree.
- **Reading ahead from the host's JVM** was rejected before it was tried. A thread that waits for its own process's reply survives SIGKILL, so a killed host would never close its connection to the helper.

## The first job

A first job sends 66,000 requests to read everything. With the host's objects in RocksDB it took 12.1 s on 32 cores and 5.3 s on one, and the host spent over 100 µs of CPU on each request: RocksDB 29%, the JVM's own code 22%,
the kernel 15%, and no method of the file system more than 0.6%. The cache's new disk alone brought that to about 3 s and 23 µs.

That one core beat 32 pointed at wakeups: the kernel wakes eight waiting readers in rotation. Three alternating rounds at a load average of 75 to 110, as wall / host CPU ms; the commit "Try one waiting FUSE reader, with and without a spin" has all three:

| Readers | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Eight wait in the kernel | 3,087 / 1,510 | 3,168 / 1,510 | 4,176 / 2,300 |
| **One waits, and the others join a backlog** | 2,854 / 1,580 | 2,245 / 1,230 | 2,696 / 1,470 |
| The same, and it spins for 100 µs first | 2,502 / 2,080 | 2,110 / 1,370 | 2,460 / 2,520 |

The spin saves another tenth for about 40% more CPU, which a host takes from its jobs, so it is gone. A parallel `rg` varied more between rounds than between these.

Not tried: `FUSE_NOTIFY_STORE` for the siblings in a listed directory, and FUSE over io_uring, which this machine disables.

## A mount by itself

In a new container, `piton mount` by id took 9.7 ms, `piton cat` 5.4 and an empty command 3.1 (medians of 150 at a load average of 113). On a quiet machine they took 4.5, 3.1 and 2.5: 1.45 times `cat` with the container, but about 3 times without it. Under load the time was spread out: 0.8 ms to create the overlay,
0.3 to 0.7 for each of two top-level directories on ext4, three more round trips to the job, a fork, and the overlay's teardown when the container ends.

Real builds of this project in a mount, against a checkout on ext4, in the jobs' CPU time: the launcher with `cc -O2` took 1.06 times as long, and two modules with Maven 1.03 (medians of 3).
