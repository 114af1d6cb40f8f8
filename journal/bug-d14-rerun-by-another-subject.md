# D14. A rerun with another subject says "nothing landed"

Found by an independent tester of the known issues of the clients (a model). The first attempt had landed, and the rerun exited 3.

## Cause

A key belongs to one subject, so the rerun was a new land that conflicted with the first.

## Fix

If the token's claims differ from the first attempt's, `EarlierLands` searches main before a rejection counts. `land --draft` names the changeset of a
draft that has landed.

## Cost

Up to four reads after such a rejection.

## Test

`PendingLandTest.rerunByAnotherSubjectFindsTheLand`.
