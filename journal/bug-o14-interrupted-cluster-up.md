# O14. An interrupted `cluster up` blocks its directory

Found by an independent tester of the project's records (a model). `up` then said "already exists", and `down` said "no cluster.json".

## Cause

The creation rejected its own leftovers.

## Fix

It writes a marker first. With the marker and no cluster.json, the next run deletes the keys and the empty data directories. A restore writes no
marker, so `up` never turns an interrupted restore into an empty cluster.

## Cost

None.

## Test

`LocalClusterTest.repeatsAnInterruptedCreationUnlessItWasARestore`.
