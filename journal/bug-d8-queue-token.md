# D8. A draft's check can read the example merge queue's token

Found by an independent tester of the known issues of the clients (a model). A check script printed `/proc/$PPID/environ`, and the token landed a
change outside its author's scope.

## Cause

The queue only removed the variable from the check's environment. The check had the queue's user, its `/proc`, its daemon's socket and its files.

## Fix

The check runs in new user, PID, IPC and mount namespaces, without capabilities. All mounts are read-only and without devices, except its checkout and
each `--share` directory. `/tmp`, `/run` and the runtime directory are empty. The queue tests the sandbox at its start, and exits without one. A lock
for each change also keeps two workers from checking the same one.

## Failed and rejected attempts

Making the queue undumpable leaves the token in its `piton` children.

## Cost

The example needs Linux 5.12 and user namespaces. A check that writes outside its checkout needs `--share`.

## Test

`ReviewTest.queueNeverLandsBothOfTwoDraftsThatFailTogether`.
