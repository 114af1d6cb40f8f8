# O10. `deploy` never repairs raft-trust.p12 or ca.pem

Found by an independent tester of the operator's tools (a model). Either file stayed empty after a run that exited 0.

## Cause

They were written only if absent.

## Fix

The trust store is written again unless it holds exactly the authority's certificate, and `ca.pem` is derived from the authority. A key store that
every user can read is issued again.

## Failed and rejected attempts

Comparing bytes would ask for a restart in every run, since PKCS12 is salted.

## Cost

None.

## Test

`DeploymentTest.repairsTrustStoresAndReplacesAnExposedKey`.
