# Full and unusable disks

A store whose log write failed ended its process, and came back only under a supervisor. Only the leader checked the
reserve: on real machines, one below it refused 207 of 207 merges while four stores had space.

| Option for a follower | Outcome |
|---|---|
| Refuse appends below the reserve, and stay up | Not built: it covers only the log, although a flush or another program can fill the disk first. Equal disks would all stop, and then no new leader could commit or answer a read |
| Write into the reserve; when full, close, wait for space, and reopen in the same process | Chosen: one path for every failed write, and the restart passes the recovery gate as any other |

A leader below its reserve hands over, but only to a ready store that reports space. Otherwise equal disks would pass
leadership round for ever.

A cache did not start if its state directory was a file, or if its lock could not be opened. It now replaces the first,
and runs from memory in the second case.

`DiskFaultTest` uses a real 256 MiB tmpfs, and is skipped where it may not mount one. In `CrashTest`, a one-off trace
confirmed that the kills hit their phase: 4 MiB into an upload and a staged change, while a snapshot was being staged, and
17 and 18 MiB into a download. Those tests and the flipped bytes found no bug.
