# S9. A torn write of an upload that contains log records is taken for damage

Found by an independent tester of power failures (a model). After a power failure every store rejected its own log.

## Cause

To tell a torn write from damage, recovery tried each later offset as a header. A header's checksum depended only on its own bytes, so uploaded
content could hold one.

## Fix

Recovery skips the payload of each intact header. A torn write can also lose its header and keep its payload, so each header's checksum is now masked
with a random salt of the directory, the segment's index and the offset. Segments of version 1 stay readable, and get no new record.

## Failed and rejected attempts

With the salt in a header of each segment, a damaged first page would make the segment look like a torn one of version 1, and recovery would drop it
silently.

## Cost

The Raft directory has format version 2, which 0.2.0 rejects. The first start reads the log twice.

## Test

`SegmentedLogTest.dropsATornWriteWhosePayloadIsAnotherLog`. Its property test now includes the upgrade.
