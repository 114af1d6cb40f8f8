# O7. After an interrupted `deploy`, changed nodes get the action `none`

Found by an independent tester of the operator's tools (a model). The second run found the files up to date, so the operator copied nothing.

## Cause

An action was derived from the files that this run wrote, and printed only at the end.

## Fix

`DeploymentBaseline` stores each node's digests and node.toml before the first write. Actions are computed against it, and it is deleted after the
report has been flushed.

## Cost

One temporary file, `unreported.json`.

## Test

`DeploymentTest.repeatsTheActionsOfARunThatDidNotReportThem`.
