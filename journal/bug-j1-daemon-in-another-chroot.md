# J1. Two chroots share one daemon

Found by an independent tester of jobs (a model). The second job's `discard` erased an edit of the first, and its `land` put the first job's file on
main.

## Cause

The daemon's key identified the root directory by device and inode. Two bind mounts of one image have the same values, and different mounts below
them.

## Fix

The key includes the mount id of `/`. A daemon keeps its root mount alive, so the id is not reused meanwhile. In the same way a working directory that
a later mount hides has a path that names other files; the launcher refuses that before it uses a daemon or a JVM.

## Failed and rejected attempts

Falling back to a JVM for a hidden working directory is no fix: Java also resolves it by its path.

## Cost

Seven more system calls for a command in the daemon, and none for a hosted one. Not measured.

## Test

`CallerContextTest.chrootsOfOneImageSeeTheirOwnMounts`.
