# JVM options as files, and older platforms

**The role.** The launcher needs a node's role before a JVM exists, and its `grep` missed a tab before `=`, so a host took half of the
machine's memory. Asking the real parser means a second JVM at every start of a node. Instead the guess ignores all blanks and
quotes, each role's file sets `piton.profile`, and the node exits if that is not its role's. Only an escape, a line break in the value
or a file that is a pipe gets there.

**The files** in `launcher/jvm` are the JVM's own argument files. `-XX:+PrintFlagsFinal` gave the same values as the old script for
nine kinds of command on 1, 2 and 8 cores, but for the AOT code flags below and a pause goal that the serial collector does not use.

| Platform | Before | Fix | Checked with |
|---|---|---|---|
| No AVX | SIGILL in adapters from the AOT cache | No machine code in the cache | `qemu-x86_64 -cpu Westmere`: the old build crashes, the new one runs |
| glibc 2.28 | No `getdents64` | `syscall` for a missing function | The runtime linked against conda-forge's glibc 2.28: checkout and status |
| `JAVA_TOOL_OPTIONS=-XX:+UseG1GC` | Two collectors | The three inherited variables are unset, as they already were for the daemon | `JvmOptionsTest` |

Honoring those variables was rejected: they are set for a build's JVMs, with its heap sizes and agents.
