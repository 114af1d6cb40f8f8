# S11. An upload that a leader dates by its own wrong clock is deleted a minute later

Found by an independent tester of the stores (a model). A leader whose clock was over a week behind acknowledged an upload, and the next collection
deleted it.

## Cause

Without a majority of agreeing clocks the upload got the local time. The collector later used the majority's.

## Fix

Without an agreement, an upload gets the latest of a majority's clocks, one of which is right. A time that is too late only delays the collection.

## Cost

A leader that has never had a timely probe from a majority waits up to 3 s, and then refuses the upload.

## Test

`PeerClocksTest.latestTimeNeedsAMajorityOfClocksButNoAgreement`.
