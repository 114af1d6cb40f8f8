# operator_tools-2 and other reports that were not true

**Found by** independent testers of the operator's tools, of public reports and of earlier reviews' leads (models).

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| operator_tools-2, public_reports-7 | `cluster status` printed "No problems" while a cache was isolated, or the backup failed | `/v1/status` had neither | It lists `problems`, which a node reads from the gauges of its alerts | `StatusProblemsTest` |
| public_reports-7 | A rotated key of the bucket needed a restart | The file was read once | It is read again, at most once a second | `S3BucketTest.followsAReplacedCredentialsFile` |
| review_leads-11 | `deploy` said that main survives any region, although one had every central cache | It saw only the voters | `deploy` and `cluster status` name that region | `StoreLayoutTest.namesTheOnlyRegionWithCentralCaches` |
| review_leads-12 | A joined host with an expired token vanished from the status | Its reports were rejected before the list | A node counts the subjects of rejected host tokens whose signature is valid, and that is a problem | `JoinTest.revokedHostServesNothingUntilItsFileHasANewToken` |
| operator-7 | `backup` exited 1 when its store hung | Only the stream's end counted as unavailable | Every failed read of the response does | `BackupProtocolTest` |
| operator-6 | The rolling restart for new Raft ports of all stores could not be carried out | A restarted store dialed ports that its peers did not have yet | `deploy` refuses to change the port of half of a started cluster's stores in one run | `DeploymentTest.refusesNewRaftPortsForSeveralStoresOfAStartedCluster` |
| operator-9 | After `store remove`, `cluster up` failed | It waited for a store that is no voter | It skips that store once a leader lists the voters | `RemovedLocalStoreTest` |
| operator_tools-1 | After `backup --verify` reported damage, `backup` repaired nothing | It trusted sizes and times for a week | A failed check leaves the marker `damaged`, which ends that trust. A backup whose own check meets a damaged file repeats itself | `DamagedBackupTest.backupRepairsTheDamageThatAVerificationReported` |
| operator_tools-3 | `verify` exited 4 for a missing pack | The checkpoint failed, and that aborted the response | A missing pack is a problem, and starts the scrub. Any other failure is a last line with its cause | `DamagedPacksTest.missingPackIsDamageThatTheBucketRepairs` |
| operator_tools-5 | A watch skipped changesets across a restore that 0.6.0 made | That restore recorded no sequence | It is derived from the restore's time and the changesets' times | `SharedSequencesTest` |

**Not covered.** Alerts on rates, on latencies and on the share of free disk need a time series, or depend on the machine, and are not in `problems`. A host whose signing key was removed cannot be told from a stranger.

**Upgrade steps only.** operator_tools-6: the previous release's `piton backup` cannot check a newer database. The procedure now upgrades that machine first. A store cannot refuse with that advice, since a request does not name its release, and earlier nodes reject a new field.
operator_tools-4 needs a running store of 0.6.0, from which 0.8.0 does not upgrade.

**Cost.** After the upgrade of a cluster that 0.6.0 restored, a watch that resumes at a plain sequence after that restore fails once. Speed was not measured.
