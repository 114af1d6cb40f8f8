# O8. `cluster status` reports an outage during a key rotation

Found by an independent tester of the operator's tools (a model). After `token rotate`, every node was "unresponsive", and there was "no leader".

## Cause

The command signed its token with the newest key, which no node had yet, and took the 401 for no response.

## Fix

It authenticates with a node certificate that is valid for one hour. A node that rejects the probe, by HTTP or TLS, has the state `unknown`, and then
no missing leader is claimed.

## Cost

The command reads the node authority's key, and writes a temporary key store.

## Test

`DeployedClusterTest`.
