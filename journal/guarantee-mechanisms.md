# Why each guarantee holds

[The guarantees](../docs/guarantees.md) state what a client can rely on. This entry has the argument for each: the mechanisms that it rests on, and the test of
each mechanism. A change that removes one of them needs another argument.

## `durability`

| Mechanism | Test |
|---|---|
| A land is acknowledged after a majority has synced it and the leader has applied it | `RandomFaultTest`, `RaftClusterTest` |
| A store with an old or empty disk catches up before it votes freely or serves reads: the [recovery gate](../docs/consensus.md#the-recovery-gate) | `LogRecoveryTest`, `spec/check` |
| The gate also awaits every configured store, in case a voter missed a membership change. `node.toml` must not be rolled back with the disks | `MissedMembershipChangeTest`, `MissedStoreChangeTest` |
| Empty stores elect no leader, and `piton cluster init` [begins a history](../docs/consensus.md#first-starts) only once | `FirstStartTest`, `DeployedClusterTest`, `HistoryIdentityTest` |
| Log records and snapshots have checksums. A damaged store recovers from its peers | `SegmentedLogTest`, `NodeLifecycleTest`, `DiskFaultTest` |
| A snapshot is published by one rename, after all its files are verified | `SnapshotTest`, `CrashTest` |
| After a restart, a store [writes unconfirmed bytes again](../docs/storage.md#failed-writes) before it relies on them | `FailedWritebackTest`, `UnconfirmedWriteTest` |
| A store with a full disk acknowledges nothing, and keeps its state | `DiskFaultTest` |
| A write that was prepared before a collection has no effect, and is prepared again | `UploadCollectionTest`, `UploadCollectionModelTest` |

## `linear-history`

| Mechanism | Test |
|---|---|
| One sequencer orders lands. Each log entry names the tip that it expects, and has no effect on another | `SequencerModelTest`, `LeaderChangeTest` |
| Conflicts come from the path history, so a reverted edit counts. Lands of one batch are checked against each other | `LandingTest` |
| `require_unchanged` paths are checked like the change's own, in every draft of a stack | `SequencerModelTest`, `LandingTest`, `DraftTest` |
| A conflict is reported only from committed state, after a read index | `LeaderChangeTest` |
| The key is in the same log entry as the changeset | `LandingTest`, `RecoveryTest`, `LandingCasesTest` |
| `piton land` writes its request and key to disk before it sends them | `LandTest`, `WorkspaceKillTest`, `LargeReuseTest` |
| Staged content has no effect until one log entry moves main | `CrashTest` |

## `exact-content`

| Mechanism | Test |
|---|---|
| An id is the SHA-256 of its content, and every cache verifies what it receives | `FetchTest`, `DiskCacheTest`, `DiskFaultTest` |
| A request resolves `rev` once, and a cursor pins that changeset | `ReadingCasesTest` |
| A store reports an absent object only after a read index. A cache neither stores nor shares that response | `LeaderChangeTest`, `FetchTest` |
| A cache reuses a blame only over sequences whose changes it has seen without a gap | `CacheFeedTest` |
| A failure in mid-stream aborts the connection | `FailureTest` |

## `monotonic-main`

| Mechanism | Test |
|---|---|
| Every read of main reaches a store, and a majority [confirms the leader's term](../docs/consensus.md#writes-and-reads). No clock is involved | `ReplicationTest`, `FollowerReadTest`, `LeaderChangeTest`, `spec/check` |
| A cache serves a reader only from an upstream request that started after the reader arrived | `MainReaderTest` |

## `explicit-failure`

| Mechanism | Test |
|---|---|
| A land's error says `"landed": "no"` only if every attempt on every tier got a response; otherwise `"unknown"` | `FailureTest`, `StoreOutageTest` |
| A request has one [deadline](../docs/api.md#deadlines) of 8 s for its queues and all tiers, so its error arrives within 10 s | `StoreOutageTest` |
| A read at a changeset id goes upstream only on a miss. Central and region caches hold the tip's objects | `StoreOutageTest`, `CacheFeedTest` |
| Stalled reads of main and misses release their slots and memory for reads at known ids | `StoreOutageTest`, `AdmissionControllerTest` |
| A node that serves watches reads main after 3 s without a changeset. After 10 s without either, it aborts its watches and rejects new ones with a 503 | `StalledWatchTest` |
| A region refills from the central caches, which load each object once | `RefillTest` |
| Queues are bounded, and subjects are served round-robin: see [overload](../docs/api.md#overload) | `AdmissionControllerTest`, `OverloadTest` |

## `atomic-stack`

| Mechanism | Test |
|---|---|
| The conflict rule covers the paths of all drafts, and their changesets are in one log entry | `DraftTest` |

## `complete-watch`

| Mechanism | Test |
|---|---|
| A restored cluster rejects a position that may be of a lost history | `WatchPositionsTest`, `BackupTest` |
| An event's id names its sequence. A watcher reads the history index up to the sequence at which its subscription starts | `WatchServiceTest` |

## Atomic checkout

| Mechanism | Test |
|---|---|
| Verified files are staged, and appear by one rename or exchange | `CheckoutTest`, `WorkspaceKillTest`, `LargeReuseTest` |
| An update records its intent, and removes every outgoing file before it adds any | `UpdateTest`, `WorkspaceKillTest`, `LargeReuseTest` |
| Names are validated when a tree is decoded, and nothing is written through a symlink | `MalformedObjectTest`, `MalformedTreeTest` |

## Access

| Mechanism | Test |
|---|---|
| Every node verifies the token offline before it routes a request | `AccessTest`, `TokenVerifierTest`, `ClusterCommandsTest` |
| A watch or feed verifies its token or certificate again for each event and heartbeat | `AccessTest`, `CertificateExpiryTest` |
| A connection ends when its certificate expires, on the Raft port too | `CertificateExpiryTest`, `FrameChannelTest` |
| The leader checks the scope against every path of every draft. A node's certificate only reads | `DraftTest`, `AccessTest` |
| A draft token cannot land, and an abandoned draft never lands | `DraftIndexTest`, `ReviewTest` |
| No write is ordered after the revocation of its token, and main's tip never has a redacted blob | `PolicyTest` |
| Each connected node enforces revocations and redactions, on every interface | `TokenRevocationTest`, `JoinTest`, `RedactionTest` |
| Raft has its own certificate authority | `ReplicationTest`, `DeploymentTest` |

## Backup and restore

| Mechanism | Test |
|---|---|
| A backup is a checkpoint of whole log entries, taken after a read index | `BackupTest` |
| The manifest has each file's SHA-256, and is replaced last, so an interrupted backup leaves the previous one whole | `BackupTest` |
| A backup replaces another only after its database is verified and contains the other's tip | `DamagedBackupTest` |
| A restore has a new epoch and new keys, so caches drop their state, and old tokens and cursors are rejected | `BackupTest`, `DataDirectoryTest`, `RepositoryQueriesTest` |
| Each history has [an id](../docs/architecture.md#the-history-id). Caches follow a restore that reuses a deployment, and reject stores that were emptied | `HistoryIdentityTest` |

## Maintenance

| Mechanism | Test |
|---|---|
| On SIGTERM a node finishes its requests, and a leader first hands over | `RollingRestartTest`, `FailureTest` |
| A new store has the state before it votes. A removal needs a healthy majority of the rest | `StoreMembershipTest` |

## Failover

| Mechanism | Test |
|---|---|
| A follower starts an election after 500 ms without a heartbeat. A lost election is repeated after 125 to 375 ms, without a backoff | `ReplicationTest`, `ElectionsTest` |
| While leaders keep being replaced, that timeout grows to 1.5 s | `ReplicationTest`, `ElectionTimeoutTest` |
| A leader whose disk is below its reserve hands leadership on | `DiskFaultTest` |
| A leader whose log write or apply is 2 s behind a commit, or whose read takes 2 s, [hands leadership on](../docs/consensus.md#handover) | `SlowDiskTest`, `HandoverReasonTest` |
| A store whose clock is over 10 s from a majority's uses theirs, and hands leadership on | `ClockSkewTest`, `PeerClocksTest` |
| A store that is still applying its log is not ready, rejects reads of main at once, and hands leadership on | `ApplyBacklogTest` |

## Loss of a region

| Mechanism | Test |
|---|---|
| No region has a majority of the voters, and a change that gives one a majority is refused | `RegionFaultsTest`, `RegionMigrationTest`, `DeploymentTest` |
| A leader with a slow network, or one that receives nothing, hands over | `LeaderPlacementTest`, `LeaderPlacementClusterTest` |
| A central cache leaves a store that is 300 ms behind, or knows no leader | `EndpointSelectorTest` |

## The tests of each guarantee

| Guarantee | Tests |
|---|---|
| `durability` | `RandomFaultTest`, `RaftClusterTest`, `LogRecoveryTest`, `spec/check`, `MissedMembershipChangeTest`, `MissedStoreChangeTest`, `FirstStartTest`, `DeployedClusterTest`, `HistoryIdentityTest`, `SegmentedLogTest`, `NodeLifecycleTest`, `DiskFaultTest`, `SnapshotTest`, `CrashTest`, `FailedWritebackTest`, `UnconfirmedWriteTest`, `UploadCollectionTest`, `UploadCollectionModelTest` |
| `linear-history` | `SequencerModelTest`, `LeaderChangeTest`, `LandingTest`, `DraftTest`, `RecoveryTest`, `LandingCasesTest`, `LandTest`, `WorkspaceKillTest`, `LargeReuseTest`, `CrashTest` |
| `exact-content` | `FetchTest`, `DiskCacheTest`, `DiskFaultTest`, `ReadingCasesTest`, `LeaderChangeTest`, `CacheFeedTest`, `FailureTest` |
| `monotonic-main` | `ReplicationTest`, `FollowerReadTest`, `LeaderChangeTest`, `spec/check`, `MainReaderTest` |
| `explicit-failure` | `FailureTest`, `StoreOutageTest`, `CacheFeedTest`, `AdmissionControllerTest`, `StalledWatchTest`, `RefillTest`, `OverloadTest` |
| `atomic-stack` | `DraftTest` |
| `complete-watch` | `WatchPositionsTest`, `BackupTest`, `WatchServiceTest` |
| Atomic checkout | `CheckoutTest`, `WorkspaceKillTest`, `LargeReuseTest`, `UpdateTest`, `MalformedObjectTest`, `MalformedTreeTest` |
| Access | `AccessTest`, `TokenVerifierTest`, `ClusterCommandsTest`, `CertificateExpiryTest`, `FrameChannelTest`, `DraftTest`, `DraftIndexTest`, `ReviewTest`, `PolicyTest`, `TokenRevocationTest`, `JoinTest`, `RedactionTest`, `ReplicationTest`, `DeploymentTest` |
| Backup and restore | `BackupTest`, `DamagedBackupTest`, `DataDirectoryTest`, `RepositoryQueriesTest`, `HistoryIdentityTest` |
| Maintenance | `RollingRestartTest`, `FailureTest`, `StoreMembershipTest` |
| Failover | `ReplicationTest`, `ElectionsTest`, `ElectionTimeoutTest`, `DiskFaultTest`, `SlowDiskTest`, `HandoverReasonTest`, `ClockSkewTest`, `PeerClocksTest`, `ApplyBacklogTest` |
| Loss of a region | `RegionFaultsTest`, `RegionMigrationTest`, `DeploymentTest`, `LeaderPlacementTest`, `LeaderPlacementClusterTest`, `EndpointSelectorTest` |
| The limits | `MembershipTest`, `ReplacedMachineTest`, `WitnessTest`, `ClusterClockTest`, `OfferedSlotsTest` |
