# O4. A cache that runs through a restore serves the lost history

Found by an independent tester of the operator's tools (a model). A host whose directory was replaced while it ran accepted the new cluster's tokens,
and served old sequences.

## Cause

The node only warned about the new epoch in node.toml, while it reloaded the token keys and its certificate.

## Fix

It exits when its file has another epoch; the next start drops the cache. The key file can arrive alone, so tokens name their epoch, and a node
answers 503 to a token of another epoch whose key it loaded after its start. `cluster status` compares epochs.

## Failed and rejected attempts

Rejecting every token of another epoch would lock out a cluster whose operator lost `authority/`, deployed again, and kept the old epoch in each
node.toml.

## Cost

A token is about 57 characters longer. Earlier releases ignore the claim.

## Test

`DeployedClusterTest`, and `TokenVerifierTest.rejectsATokenOfAnotherEpochWhoseKeyArrivedAfterTheStart`.
