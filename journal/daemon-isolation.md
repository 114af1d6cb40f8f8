# Who may share a daemon

## Problem

The daemon's key covered what a process can read about itself. Three things escaped it.

- **Sandboxes.** A caller under a seccomp filter or a Landlock rule that forbids `mkdir` still checked out, through a daemon
  that an unconfined caller had started. In the other order, the unconfined caller failed.
- **Limits on a whole process.** Callers with `ulimit -n 256` shared one daemon's 256 descriptors, or got another's limit.
- **Flow control.** 24 stalled `piton cat` over HTTPS held the whole 64 MiB window of their shared HTTP/2 connection, and 512
  watches held every command permit.

## Options for sandboxes

| Option | Outcome |
|---|---|
| Hash the `Seccomp_filters` count | Two different filters have the same count |
| Key on the topmost ancestor with the same count, since filters are only added | Wrong for `sandbox-a piton & exec sandbox-b piton`: the ancestor adds its filter after the fork |
| Check that each side may inspect the other through `/proc`, which Landlock mediates | Settles Landlock only, and needs code on both sides |
| Run every system call in the launcher | Leaves the daemon's network access, and costs a round trip for each call of `status` |
| **Share only if the caller provably has neither** | Chosen |

`PR_GET_SECCOMP` answers for seccomp. Landlock has no query, but a thread may stack at most 16 layers: a throwaway thread adds
layers until `E2BIG`, and exactly 16 successes prove that it inherited none. `no_new_privs` is no evidence either way, since
`CAP_SYS_ADMIN` replaces it.

The cost is that a default Docker container, which has a filter, starts a JVM for each workspace command. `PITON_SANDBOX_ID`
lets the owner of a container state what the launcher cannot establish.

## Limits

Equal limits are not enough for CPU time, address space, data size and descriptors, since a daemon's commands would divide them.
A caller with one of the first three, or with fewer than 16,384 descriptors, gets its own JVM. Every other limit is in the key.

## Stalled commands

A larger connection window alone moves the fault to memory. So the number of commands is now derived from both: even if all of
them stall, their stream windows fill at most half of a 2 GiB connection window and a quarter of the heap. Watches have their own
connections and a window of 256 KiB, so 4,095 fit. A launcher past the limit used to wait 15 s twice; now its connection is closed
and it starts a JVM at once.
