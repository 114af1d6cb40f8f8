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

## The rules of 0.7.0

| Situation | Behavior |
|---|---|
| Callers differ in user, groups, capabilities, umask, root directory, mount, network, user, time or PID namespace, control group, CPU affinity, priority, any resource limit, security label, session keyring, `no_new_privs`, `PITON_SANDBOX_ID`, `PITON_JAVA_OPTIONS` or distribution | Each gets its own daemon |
| The caller has a seccomp filter or a Landlock rule, and no `PITON_SANDBOX_ID` | The command runs in a JVM of its own |
| The caller's CPU time, address space or data size is limited, or its hard limit of open files is below 16,384 | The same, since a daemon's commands would divide that limit |
| The daemon runs 255 commands, or 4,095 watches; with less than 16 GiB of memory, proportionally fewer | The same for further ones. A stalled command delays no other |
| The command gets SIGINT, SIGTERM or SIGHUP | Its work is cancelled and cleaned up, then that signal terminates it |
| The command gets SIGKILL | Its work is cancelled |
| The daemon exits during a command | Exit code 4, or 5 for `land`. A `checkout` that has begun to change its directory runs again in a new daemon instead, at the same changeset, and exits 1 if that fails |
| The daemon is idle for 15 minutes, or its socket or distribution is deleted or replaced | It finishes its commands and exits |
| The daemon cannot start, or does not respond within 15 seconds, twice | The command runs in a JVM of its own, with the same result |
| An argument is `/dev/stdin`, under `/dev/fd` or under `/proc` | The command runs in a JVM of its own |
