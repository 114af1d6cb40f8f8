# The privileged helper of mounts

A job has no privilege, and the host cache has none either. Something must open `/dev/fuse`, keep it open while the JVM restarts, and attach an overlay in a job's namespace.

## How the helper learns the job

| Option | Verdict |
|---|---|
| A second socket beside the host's, and a ticket from the host | Clean, but a container that has only the one socket file cannot mount, and root would parse input from every job |
| The job sends descriptors on the host's socket | Jetty reads with `read`, which discards them |
| The host names a pid and a path | The helper would trust an unprivileged process with any path of any process, and paths race with renames |
| **The host passes the job's connection** | Chosen. `SO_PEERCRED` and `SO_PEERPIDFD` come from the kernel, and `pidfd_getfd` takes the directory that the job has open |

The job keeps the directory at descriptor 200 with `O_APPEND`, which nothing else sets on a directory. Without that mark, a compromised host could pass a connection
to some root daemon that happens to have an empty directory open there. Java has no API for a channel's descriptor, so `SocketDescriptors` reads the field.

## How it learns that a container has ended

Holding the namespace or the mount would keep either alive. Watching the process that ran `piton mount` is wrong, since it exits at once, and a container need not have a PID
namespace. Polling `/proc/*/mountinfo` costs as much as the host has jobs. An inotify watch on the overlay's root holds no mount, and reports `IN_UNMOUNT` when the
superblock goes, whether by `piton unmount`, `umount` or the namespace's end. A job's directory is named by its watch, so the helper has no table of jobs; and adding
the watch again returns the same number, which is how `unmount` proves that a directory is one of its overlays.

`unshare` copies every mount, including the overlays of the namespace that started the helper. So it pivots to its own directory and detaches the rest.

## When it starts

Starting it in `cluster up` would cost every local cluster a process and a FUSE connection, need code to stop it, and fail where FUSE is missing. A host that runs as root starts it
at the first mount instead, and it exits when it has neither a host nor a mount. A mount therefore survives `cluster down` and `cluster up`, which is how a local cluster is upgraded.

Its directory is beside the host's data directory and not inside. Operators treat a cache's directory as disposable, and this one holds jobs' edits. It also must not be writable by the host's user.

## A host that does not answer

A request that a dead daemon had read survives even SIGKILL, until it is answered. The helper sends `FUSE_NOTIFY_RESEND` as soon as the host's connection closes, which makes it pending again. A paused host closes
nothing, so the host sends a heartbeat each second; after 25 s without one, a child of the helper answers everything with `EIO`. It is a child because the descriptor's `O_NONBLOCK` would be shared with the host.
`FUSE_REQUEST_TIMEOUT` was no option: it aborts the whole connection, and every mount with it.

`FUSE_INTERRUPT` gets `ENOSYS`. The daemon cannot tell SIGKILL from SIGCHLD, and `EINTR` from `stat` breaks ordinary programs. At first a killed process therefore waited out the deadline of its miss, 15 s. Now the host polls
`SigPnd` of the thread behind each slow request, and answers once it has SIGKILL.
