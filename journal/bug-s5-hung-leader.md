# S5. A leader with a hung disk never hands over

Found by an independent tester of stalls (a model). With one follower behind or down, no land succeeded while the disk hung.

## Cause

A replicator read an old entry from disk under its lock. The only maintenance thread waited for that lock, so no lag was measured, and a transfer
needed it too. The other replicators kept sending heartbeats.

## Fix

`ReadStalls` times each read of the log and of a snapshot chunk. While one has lasted 2 s, the transport sends no heartbeat, append or vote request,
so the followers elect a leader. Timeouts, the lag and the replicators' check each have a thread.

## Cost

Two more threads. A leader with one read of over 2 s loses its term even if every disk is as slow.

## Test

`StalledReplicationTest.leaderWhoseReadHangsIsReplacedWhileAFollowerIsBehind`.
