# W36. Commands beside `checkout .` fail instead of waiting

**Found by** an independent tester of the workspace fixes (a model). The fix of [W14](bug-w14-killed-checkout-lacks-files.md) caused it.

**Symptom.** About 3% of concurrent commands with an inherited working directory exited 1.

**Cause.** A checkout from inside moves the original root aside for a while. The launcher waited until its working directory was back at its
path, but then that path was read again: by `getcwd` for the daemon's request, by `realpath` for a host's, and by a JVM at its start. The
check for a hidden working directory also took the substitute for a mount. And a process that had entered the substitute was left in a
displaced or deleted directory.

**Fix.** The launcher reads the path once, and passes it to all three. The check compares mount ids. A launcher in a substitute waits for the
checkout, and one in `ROOT/.piton/displaced/PATH`, deleted or not, changes to `ROOT/PATH`. That is the directory which its caller had entered,
so such a command now acts on the workspace where [W35](bug-w35-land-from-displaced-root.md) refused it.

Another tester showed that a JVM fails at its start if an exchange has just deleted its working directory. A JVM for one of the daemon's commands
now starts in `/`, as the daemon does. At first it did not with `PITON_JAVA_OPTIONS`, which may have relative paths, or with an argument such
as `/dev/stdin`. But the daemon already resolves those options against `/`, and only a path through `/proc/PID/cwd` needs the directory itself.

**Failed attempts.** Repeating the launcher's first `getcwd` until it was stable: 41 of 1,500 commands still failed. A stress test of 240
commands passed without the fix, so the tests block a command and move its directory.

**Cost.** One `openat` for each component of the working directory, in every command. A relative path in `PITON_JAVA_OPTIONS` starts at `/`
for these commands, also without the daemon.

**Test.** `CallerContextTest.commandUsesThePathThatTheLauncherFound`, `jvmStartsAlthoughAnExchangeDeletesItsWorkingDirectory` and
`commandInADisplacedDirectoryActsOnItsWorkspace`. With a JVM that never starts in `/`, all three cases of the second test fail; with the first condition for that start, its two
later cases do. `jvmFindsASocketThroughItsWorkingDirectory` fails without the exception for `PITON_URL`. The two
windows inside the launcher, `realpath` and the mount check, have no point at which a test can block it; only the tester's script covers them.
