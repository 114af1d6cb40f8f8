# Fetching ahead for mounts

A miss blocks a job for a round trip to the region cache. Reading 29,857 files in 12,000 directories one miss at a time would take over 40,000 of them. Figures are from 32 shared cores at a load
average of 35 to 145, with the host's objects in RocksDB, so counts are more reliable than times.

| Mechanism | By itself |
|---|---|
| A miss fetches its small siblings, and counts as 1 MiB toward each directory above, which is fetched whole once its credit covers its size | A cold host that reads a scattered 10% sends 364 upstream requests for 56 MB, where the tip has 179 |
| A mount fetches the new versions of the paths that earlier jobs read, a level at a time | After a land of 30 files, a job that reads 10% sent 184 upstream requests, nearly all of which it waited for. Now it sends 17, and waits for 2 or 3 |
| The helper reads named paths into the kernel's caches, a batch of 8 MiB after its fetch | A first job that names and reads everything took 5.8 s instead of 10.2, on a host that had the objects. On a cold one it gained nothing: 14.7 s against 14.8 |

The credit is the rule of renting or buying: it needs no guess about the job, and what it wastes is bounded for each miss.

## What failed

- **Credit for every miss.** On a warm host the only misses are changed objects, and each made it walk a megabyte of cached neighbors at every level: 1,173 ms of the host's CPU for a job of 1,430 requests. A miss in a delta directory now earns none.
- **Comparing with the base.** What a job read in a directory that the base lacks was never fetched ahead. The comparison is with the previous mount's tree.
- **Reading ahead from the host's JVM** was rejected before it was tried. A thread that waits for its own process's reply survives SIGKILL, so a killed host would never close its connection to the helper.

## What remains

A first job sends 85,000 requests to read everything, and the host spent 107 µs of CPU on each. In its profile, RocksDB took 29%, the JVM's own code 22% (mostly the collector), the kernel 15%, and no method of the file system more than 0.6%.
The gain is therefore in the cache's disk reads, and in fewer requests: `FUSE_NOTIFY_STORE` for the siblings of a listed directory, and FUSE over io_uring where a machine enables it.
