# J2. In an unreadable working directory, a JVM writes its files elsewhere

Found by an independent tester of jobs (a model). `checkout NAME` and `backup NAME` exited 0, with their files under `/tmp/hsperfdata_USER`.

## Cause

HotSpot changes into that directory to create its statistics file, and returns only if it could open the working directory for reading.

## Fix

Every JVM runs with `-XX:+PerfDisableSharedMem`.

## Cost

`jcmd` needs a pid, and `jps` and `jstat` do not see Piton's JVMs.

## Test

`CallerContextTest.jvmStaysInAnUnreadableWorkingDirectory`.
