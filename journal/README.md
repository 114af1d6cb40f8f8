# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry
describes the code of its time; [docs/](../docs) describes today's. Each topic starts with the entry to read first.

## Objects and storage

- [Object format](object-format.md)
- [Compressing each object alone, against a dictionary or a stream](compression.md)
- [Storage layout and derived trees](derived-trees.md)
- [Staging large writes](staging.md)
- [Collecting uploads that nothing refers to](upload-collection.md)
- [Verifying a store](store-verification.md)
- [Backup, restore and membership commands](backup.md)
- [Verifying a backup before it replaces another](backup-verification.md)
- [One cluster version in place of release gates](cluster-version.md)
- [Services, and messages that gain fields](services.md)
- [Upgrading a running 0.1.0 cluster](rolling-upgrade.md)
- [Repository size](repository-size.md)
- [Packs: the format](packs.md)
- [Sealing: each store packs what main replaced, with no log entry](sealing.md)
- [The pace of sealing](sealing-pace.md)
- [The bucket: an archived log, with checkpoints](bucket.md)
- [Scrubbing and pruning the bucket, and the policy of a restore](bucket-upkeep.md)
- [A history larger than the disks](low-disk.md)

## Landing

- [The sequencer](sequencer.md)
- [Holding the land rate](land-rate.md)
- [Git ids and drafts at the rate of lands](write-rate.md)
- [Large changes on a small host](large-changes.md)
- [Small lands beside large binaries](large-binaries.md)
- [The stores' garbage collector](store-collector.md)
- [Validation of writes](write-validation.md)
- [The draft index](draft-index.md)
- [Round trips of a commit and a land](write-round-trips.md)

## Consensus and recovery

- [The Raft library, and how much of it to use](raft-library.md)
- [The recovery gate](recovery-gate.md)
- [Failover time](failover.md)
- [A leader with a wrong clock or a slow disk](leader-handover.md)
- [A read of main in one round trip from every region](three-regions-read.md)
- [Faults and bulk data between regions](three-regions-faults.md)
- [The tail of a read of main, and lands after a heal](three-regions-tail.md)
- [Where the seconds after a heal go](heal-of-a-region.md)
- [When a damaged store may discard its state](damaged-store-recovery.md)
- [Full and unusable disks](full-disk.md)
- [A voter that misses a membership change](membership-changes.md)
- [A failed writeback, a restart and a power loss](failed-writeback.md)
- [A slow or hung disk under virtual threads](hung-disk.md)
- [The outage after a restart of every store](restart-of-every-store.md)

## Mounts

- [The layers of a mount, and its node table](mount-layers.md)
- [Fetching ahead for mounts](mount-prefetch.md)
- [Mounts on one core, while 50 changesets land a second](mounts-under-churn.md)
- [What a mounted job costs a one-core host](mount-cpu.md)
- [Mounted jobs in order of least remaining work](mount-order.md)
- [Mounts, workspaces and search on new seeds, with runs side by side](side-by-side-benchmarks.md)
- [The privileged helper](mount-helper.md)
- [A mount as a workspace](mount-workspace.md)

## Caches and the read of main

- [Fetch and the cache's miss path](fetch-and-cache.md)
- [The storage of a cache](cache-storage.md)
- [Streamed misses, and warming by difference](streamed-misses.md)
- [The fetch path](fetch-path.md)
- [Direct reads, and bulk streams beside small fetches](direct-reads.md)
- [Why a fetch costs twice as much on one machine](fetch-cost.md)
- [A wide land reaches the caches before main moves](wide-lands.md)
- [Pushing the feed to regions, against single flight alone](feed-push.md)
- [Sending a job's changes with the tip](tip-bundle.md)
- [One read of main, and no hint in a fetch](one-read-of-main.md)
- [One request for a whole subtree, against trees and then missing blobs](subtree-request.md)
- [Every region cache holding everything, against sharding](region-sharding.md)
- [The miss path of a host cache](host-miss-path.md)
- [Decompressing a missed blob once](missed-blob-decoding.md)
- [The CPU cost of a fetch at a region cache](fetch-path-cpu.md)
- [The CPU cost of a checkout](checkout-cpu.md)
- [Cold checkouts of a large repository](cold-checkout-at-scale.md)
- [Memory of a path selection](path-selection.md)
- [Upstream failover](upstream-failover.md)
- [The tail of a read from another region](far-tail.md)
- [Following the feed from two central caches](standby-feed.md)
- [Leaving an upstream that is slow but alive](upstream-selection.md)
- [The cost of a hop](hop-cost.md)

## Local reads

- [Reads of main inside a region](local-reads.md)
- [What share of reads a region could serve by itself](local-reads-feasibility.md)
- [Model-checking the protocol](local-reads-model.md)

## Serving

- [The HTTP server and the database](libraries.md)
- [Admission control](admission-control.md)
- [More writers than the leader can serve](write-overload.md)
- [One deadline, and requests that wait without a slot](request-deadline.md)
- [Writing archives](archive-format.md)
- [Compressed archives](archive-compression.md)
- [Responses that cannot look complete](streamed-answers.md)
- [Charging what a request holds](request-memory.md)
- [Long queries and the slots that they hold](query-preemption.md)
- [Local clusters, deployment and keys](local-cluster-and-keys.md)
- [One policy record for revocations, trust rules and redactions](access-policy.md)
- [An independent check of access and search](access-and-search-check.md)
- [Hosts that join, and the exchange of OIDC tokens](joined-hosts-and-oidc.md)

## Checkout on a host

- [Running a job's command in its host cache](hosted-jobs.md)
- [Process start: a native launcher, a daemon and AOT caches](process-start.md)
- [The daemon's memory: a full collection when the heap outgrows the live data](daemon-memory.md)
- [Overlapping a checkout with the read of main](checkout-overlap.md)
- [Writing a checkout's files](checkout-file-writing.md)
- [The checkout process and cold checkouts, against the baseline](checkout-process.md)
- [The timeline of one checkout](checkout-timeline.md)
- [The tail on a one-core host](host-tail.md)
- [Shortest job first on a host's core](shortest-job-first.md)
- [What the slowest small checkouts coincide with](small-checkout-tail.md)
- [What each read-path change gains by itself](read-gains.md)
- [Compiling once on a one-core host](host-compilation.md)
- [What a request costs a host cache](host-request-cost.md)
- [Reading from the host's socket on the calling thread](host-socket.md)
- [What a workspace records](workspace-state.md)
- [A checkout into an existing workspace](workspace-reuse.md)
- [Workspaces of 300,000 files](large-workspaces.md)
- [Reuse with one scan, and the CPU of a checkout on one core](one-scan-reuse.md)
- [A commit deletes only what the user deleted](missing-files.md)
- [The index records each file's inode](recorded-inodes.md)
- [One record for the phases of a land](pending-operation.md)
- [`--idempotency-key`](idempotency-key.md)
- [The user's Git configuration](git-settings.md)
- [Ways around creating a job's files](file-creation.md)
- [Warming up a host before it is ready](host-warm-up.md)
- [Who may share a daemon](daemon-isolation.md)
- [JVM options as files, and older platforms](jvm-options.md)
- [Which new files a land takes](untracked-files.md)
- [Discarding, committing and searching chosen paths](chosen-paths.md)

## History and Git

- [The diff behind blame](blame-diff.md)
- [Warming the blames of the tip](blame-warming.md)
- [History queries on a cold cache](history-queries.md)
- [Rebase and revert](three-way-merge.md)
- [A draft records its lineage](recorded-lineage.md)
- [Merging from recorded facts](merge-redesign.md)
- [Git import](git-import.md)
- [Git push](git-push.md)
- [Tags and release branches](release-branches.md)
- [One merge, with resolutions](one-merge.md)
- [A search that can stop inside a line](grep-engine.md)
- [A search index that only rules out](search-index.md)
- [What a scan and a search by name cost](scan-cost.md)
- [A land that called itself a replay](false-replay.md)
- [Git's habits, and the MCP server](agent-interface.md)
- [The Git mirror, and imports beside lands](git-mirror.md)
- [One Git id for each changeset](git-ids.md)
- [Serving Git's fetch](git-fetch.md)

## The simulator

- [How the simulator checks answers](simulator-checker.md)
- [Keeping the simulator out of its own latencies](simulator-overhead.md)
- [Checking freshness without a bound on the clocks](unknown-clock-offsets.md)
- [Measuring Git and the floors in the same run](peer-benchmark.md)
- [Membership changes, disk faults and containers in the simulator](simulator-faults.md)
- [The simulator as a separate tool](simulator-tool.md)
- [Simulating large jobs, and 0.6.0 as their baseline](large-job-simulation.md)

## Whole-system runs

- [Baseline](baseline.md)
- [3 million files with real contents, on one machine](real-size.md)
- [The three failures: naive designs against Piton](three-failures.md)
- [Every interface, from one file to the whole repository](interfaces.md)
- [The first run on separate machines](first-fleet-run.md)
- [From 30 machines to 1,000](thousand-machines.md)
- [Where the time goes](where-the-time-goes.md)
- [The main job in containers, on separate machines](container-fleet.md)
- [The fleet with and without local reads](fleet-with-local-reads.md)
- [Faults and operations on real machines](real-machine-faults.md)

## Checks and reviews

- [Why each guarantee holds](guarantee-mechanisms.md)
- [Independent check of the promises](independent-check.md)
- [Independent review of the changes after 1f240f8](independent-review.md)
- [Independent review of the feed of uploads, the ring buffer and the dated refs](feed-and-ring-review.md)
- [Independent check of the membership and writeback fixes](membership-review.md)
- [An independent check of workspaces, drafts, merges and mounts](workspace-and-merge-check.md)
- [An independent check of hosted jobs and of reused workspaces](hosted-jobs-check.md)
- [Independent check of local reads](local-reads-check.md)
- [An independent check of changed tests, deletions and release branches](refs-and-workspace-check.md)
- [Independent check of the core of 0.7.0](core-check-0.7.0.md)
- [Independent check of packs, the bucket and eviction](storage-check-0.7.0.md)
- [Independent check of caches, hosts and changed tests in 0.7.0](host-check-0.7.0.md)
- [Independent check of parallel Git ids, pruning and early sealing](git-and-pruning-check.md)
- [Independent check of `sideband-all`, the order of mounts and the Raft connector](framing-and-mount-order-check.md)
- [Independent check of the promises through every interface](every-interface-check.md)
- [Clones of a long history wait in turn](clones-wait-in-turn.md)
- [The upgrade from 0.6.0, and the earlier reproductions](upgrade-check-0.7.0.md)
- [Release 0.7.0: timings against earlier versions, reproductions, fixture and upgrade](release-0.7.0.md)
- [The manual: what it keeps, and why it exceeds 35,000 words](manual.md)
- [Design review](design-review.md)
- [The duration of the checks](test-duration.md)
- [Tests and timeouts on a starved machine](cpu-starvation.md)
- [Flaky tests](flaky-tests.md)
- [An export checks its files](export-verification.md)
- [The cost of the fixes](cost-of-the-fixes.md)
- [The nine places where the documents contradicted each other](contradicting-promises.md)
- [The strictness of the stores' fault tests](fault-test-strictness.md)
- [Do the tests of W1 to W27 detect their bugs?](tests-of-workspace-fixes.md)

## Bugs

One file for each bug: who found it, its cause, the fix, what that cost, and its test.

- [S1. A leader replicates a truncated entry in place of a committed one](bug-s1-truncated-entry.md)
- [S1b. A snapshot erases the lands of a store that has diverged](bug-s1b-snapshot-erases-diverged-store.md)
- [S1c. A snapshot erases a draft or an upload that only one store has](bug-s1c-snapshot-erases-draft.md)
- [S2. A damaged store discards the last copy](bug-s2-last-copy-discarded.md)
- [S3. A snapshot copies damage over intact copies](bug-s3-snapshot-spreads-damage.md)
- [S4. A change of leader during a snapshot load stalls the follower](bug-s4-snapshot-ahead-of-leader.md)
- [S5. A leader with a hung disk never hands over](bug-s5-hung-leader.md)
- [S6. A store with a missing or unreadable database file stays ready](bug-s6-unreadable-database-file.md)
- [S7. The old machine of a replaced store wins an election](bug-s7-replaced-machine-returns.md)
- [S8. Two of five stores, restored from machine images, lose an acknowledged land](bug-s8-machine-images.md)
- [S9. A torn write of an upload that contains log records is taken for damage](bug-s9-torn-upload.md)
- [S10. A leader whose log is far longer than its snapshot never commits](bug-s10-long-uncommitted-log.md)
- [S11. An upload that a leader dates by its own wrong clock is deleted a minute later](bug-s11-upload-time.md)
- [S12. A second snapshot download links a damaged file](bug-s12-second-download-unverified.md)
- [S13. A follower that is behind reports itself ready](bug-s13-lagging-follower-ready.md)
- [S14. A damaged or lagging store never recovers on a disk of the documented size](bug-s14-recovery-does-not-fit.md)
- [S15. A paused node repeats an old `store remove`](bug-s15-repeated-store-removal.md)
- [S16. The only voter cannot restart while it grows](bug-s16-only-voter-restart.md)
- [S17. A hung write of the term blocks every request](bug-s17-hung-term-write.md)
- [S18. A busy cluster never collects expired uploads](bug-s18-busy-cluster-never-collects.md)
- [S19. `raft.lost_stores` loses later lands](bug-s19-stale-lost-stores.md)
- [S20. A store with an image or a node.toml from when it ran alone forks main](bug-s20-single-store-image.md)
- [S20b. A store that its peers had contacted still starts alone](bug-s20b-contacted-store-starts-alone.md)
- [S20c. A store that is configured alone forgets a contact, or misses a slow one](bug-s20c-contact-is-forgotten.md)
- [S21. Two damaged stores of three wait for each other without end](bug-s21-damaged-majority.md)
- [S21b. A store with a damaged log blocks a witness](bug-s21b-damaged-log-beside-witness.md)
- [S22. A damaged store that waits misses a peer's new address](bug-s22-waiting-store-ignores-address.md)
- [S23. An only store with an empty disk starts a new history, and the caches accept it](bug-s23-empty-store-new-history.md)
- [S24. One damaged voter of two advises a restore](bug-s24-two-voters-advise-restore.md)
- [S25. A store cannot move while its old machine runs](bug-s25-move-while-old-machine-runs.md)
- [S26. Reads of a store's hung disk have no deadline](bug-s26-hung-reads-have-no-deadline.md)
- [S27. Failed snapshots are not reported](bug-s27-failed-snapshots.md)
- [S28. `store add` pauses lands](bug-s28-store-add-pauses-lands.md)
- [S29. Administrative requests ignore a misspelled field](bug-s29-unknown-admin-fields.md)
- [S30. A handover fails just after another store has started](bug-s30-fenced-successor.md)
- [S31. A damaged store discards the only log with a land, beside a peer with an old disk](bug-s31-log-discarded-beside-old-disk.md)
- [S32. A Raft request is built with a null id](bug-s32-null-server-id.md)
- [S33. A single store logs a failed write of its term at every start](bug-s33-false-error-at-start.md)
- [S34. The return of a lagging store stops main if both others have latent damage](bug-s34-latent-damage-in-every-snapshot.md)
- [S35. `piton store add` hangs on an idle cluster](bug-s35-store-add-hangs.md)
- [S36. A store without its `identity` file discards the only log with a land](bug-s36-missing-identity.md)
- [S37. Main stays down if every store has some damage](bug-s37-every-store-has-damage.md)
- [S38. Damaged snapshot manifests stop main although every log and database is intact](bug-s38-damaged-snapshot-manifests.md)
- [S39. A store discards the only current database](bug-s39-only-current-database-discarded.md)
- [S40. A store of 0.2.0 that is down during a second upgrade stops when it returns](bug-s40-down-store-in-second-upgrade.md)
- [S41. A lagging store never catches up if the snapshot barely fits](bug-s41-snapshot-barely-fits.md)
- [S42. The copies of the manifest and the identity are not maintained](bug-s42-unrenewed-copies.md)
- [S43. A store that is configured alone ignores the contact of a store that was declared lost](bug-s43-handshake-keeps-declaration.md)
- [A leader may exit with "Corrupted entry" during a compaction](bug-compaction-race.md)
- [M1. A rebase applies a change again that landed as its rebase](bug-m1-landed-rebase-applied-again.md)
- [M2. The lower draft of a resolved stack overwrites a line of main](bug-m2-lower-draft-overwrites-main.md)
- [M3. A conflict in one file drops main's edit from another](bug-m3-conflict-drops-edit-of-other-file.md)
- [M4. A stack's rebase removes every edit of a file from the lower draft](bug-m4-lower-draft-loses-edits.md)
- [M5. The `merged` blob of a rename on both sides lacks the other side's edit](bug-m5-rename-rename-lacks-edit.md)
- [M6. An edit goes to the file that reuses its path](bug-m6-edit-goes-to-reused-path.md)
- [M7. An edit of a deleted file goes to a file that has another recorded source](bug-m7-edit-goes-to-other-source.md)
- [M8. A rename that the `onto` draft records is ignored](bug-m8-rename-in-onto-draft.md)
- [M9. Renames are traced from before a stack's landed drafts](bug-m9-trace-starts-too-early.md)
- [M10. Unrelated files of one name redirect a detected rename](bug-m10-unrelated-files-redirect-rename.md)
- [M11. Past a budget, recorded renames are ignored and deletions vanish](bug-m11-renames-past-budget.md)
- [M12. With `merge=union`, a landed draft counts as reverted](bug-m12-union-counts-as-revert.md)
- [M13. A wholly reverted lower draft is dropped if another landed with it](bug-m13-reverted-lower-draft-dropped.md)
- [M14. Two kinds of directory rename give no conflict](bug-m14-directory-rename-missed.md)
- [M15. A lower draft overrides the merge attributes of `onto`](bug-m15-lower-draft-overrides-attributes.md)
- [M16. A rebase silently clears a violated `require_unchanged`](bug-m16-rebase-clears-guard.md)
- [M17. A resolution for a file that merged restores its old path](bug-m17-resolution-restores-merged-path.md)
- [M18. A resolution loses the mode of its `copy_from`](bug-m18-resolution-loses-mode.md)
- [M19. Blame gives 39,700 lines to a changeset that moved 600](bug-m19-blame-of-long-file.md)
- [M20. Valid resolutions of a stack are rejected](bug-m20-valid-resolutions-rejected.md)
- [M21. `git apply` rejects a patch with a renamed symlink](bug-m21-patch-with-renamed-symlink.md)
- [M22. Conflict markers in a CRLF file end with a bare LF](bug-m22-crlf-conflict-markers.md)
- [M23. On a cold host, a rebase, a revert and a long listing take one request for each directory level](bug-m23-request-per-level.md)
- [M24. A rebase drops the deletion of a file that main split](bug-m24-deletion-of-split-file.md)
- [M25. A change that was reverted and landed again is applied a third time](bug-m25-relanded-change-applied-again.md)
- [M26. A rebase loses a copy's source, or records a wrong one](bug-m26-wrong-copy-source.md)
- [M27. A directory move misses conflicts past 100,000](bug-m27-directory-move-past-limit.md)
- [M28. A revert onto an older draft undoes only a part of the changeset](bug-m28-partial-revert-on-older-draft.md)
- [M29. Renames of a file that a revert restored are ignored](bug-m29-restored-file-loses-renames.md)
- [M30. A draft whose revert needed a resolution counts as landed](bug-m30-resolved-revert-not-found.md)
- [M31. An edit follows a rename that was reverted](bug-m31-edit-follows-reverted-overwrite.md)
- [M32. A conflict hides main's edit of a file that the draft replaces](bug-m32-conflict-hides-replaced-edit.md)
- [M33. The search for a revert is quadratic in the history of a file](bug-m33-quadratic-search-for-revert.md)
- [M34. A resolved deletion duplicates a file in a lower draft](bug-m34-resolved-deletion-duplicates-file.md)
- [M35. In a file that conflicts, an upper draft's edit is dropped](bug-m35-conflict-hides-undone-edit.md)
- [M36. A rebase applies a discarded lower draft again](bug-m36-discarded-draft-returns.md)
- [M37. A rebase onto an unlanded draft with the same edit closes its source](bug-m37-empty-rebase-onto-draft.md)
- [M38. A revert onto another version of the change undoes only a part](bug-m38-partial-revert-on-other-version.md)
- [M39. A queue's rebase of a superseded draft replaces the author's resolution](bug-m39-queue-replaces-resolution.md)
- [M40. A rebase drops a draft whose older version landed](bug-m40-amended-draft-dropped.md)
- [M41. A lower draft of a resolved stack has a file twice, or lacks it](bug-m41-lower-draft-duplicates-moved-file.md)
- [M42. An edit that its stack undid returns after a rename on main](bug-m42-undone-edit-returns-after-rename.md)
- [M43. The resolution of an older draft replaces an amendment](bug-m43-resolution-replaces-amendment.md)
- [M44. After a lower draft's `add_add` conflict is resolved, an upper draft moves main's file](bug-m44-upper-draft-moves-main-file.md)
- [M45. The rebase of an amendment edits the wrong file, or drops a deletion](bug-m45-amendment-loses-file-identity.md)
- [M46. The rerun of a resolution is refused if it moves the file to a path that the draft frees](bug-m46-rerun-of-resolution-at-freed-path.md)
- [M47. A rename moves the new file at the old path of a file that main renamed and deleted](bug-m47-rename-moves-new-file-at-vacated-path.md)
- [M48. A rebase onto an older revision moves an unrelated file](bug-m48-backward-rebase-moves-unrelated-file.md)
- [D1. A landed change stays open, and a queue lands it again after its revert](bug-d1-landed-change-stays-open.md)
- [D2. A change lands after its author abandoned its only open draft](bug-d2-withdrawn-change-lands.md)
- [D3. A delayed attempt lists a withdrawn change again](bug-d3-late-attempt-relists-draft.md)
- [D4. Each attempt of a rebase lists a draft](bug-d4-rebase-has-no-key.md)
- [D5. A rebase of an abandoned draft succeeds](bug-d5-rebase-of-abandoned-draft.md)
- [D6. A `revert` or `rebase` that says "nothing was changed" has published a draft](bug-d6-failed-command-lists-draft.md)
- [D7. A request gets 429, and its draft is created](bug-d7-overloaded-draft.md)
- [D8. A draft's check can read the example merge queue's token](bug-d8-queue-token.md)
- [D9. `piton land` exits 0 for a change that has not landed](bug-d9-repeated-message.md)
- [D10. After a restore, a repeated land prints a lost changeset](bug-d10-land-after-restore.md)
- [D11. The rerun of a killed land lands a second changeset](bug-d11-killed-land.md)
- [D12. A gateway's JSON 502 is taken as proof that nothing landed](bug-d12-gateway-error.md)
- [D13. A 400 for a retry hides an attempt that landed](bug-d13-retry-400.md)
- [D14. A rerun with another subject says "nothing landed"](bug-d14-rerun-by-another-subject.md)
- [D15. A pending land exits 5 for ever](bug-d15-pending-land-never-settles.md)
- [D16. A revert that is run again after main moved lists a second open draft](bug-d16-revert-rerun-lists-second-draft.md)
- [D17. One rebase lists two open drafts of one change](bug-d17-two-open-drafts.md)
- [D18. A land of a draft drops `message` and `author`](bug-d18-draft-land-fields.md)
- [D19. A draft that its author resolved away stays open, and lands later](bug-d19-dropped-draft-stays-open.md)
- [D20. A stack's rebase replaces a resolved lower draft with its old content](bug-d20-rebase-discards-lower-resolution.md)
- [D21. A workspace stays blocked if the update after its land always fails](bug-d21-landed-workspace-blocked.md)
- [D22. `land --draft` of a landed draft fails on a key that the user never chose](bug-d22-draft-land-key.md)
- [D23. `land` with a misspelled path lands the draft without the edit](bug-d23-absent-path-lands-draft.md)
- [D24. A revert fails after its draft was abandoned](bug-d24-revert-after-abandon.md)
- [D25. A land without the daemon exits 1 after it landed](bug-d25-flush-replaces-exit-code.md)
- [D26. An abandon blocks the stack above a landed draft](bug-d26-abandon-covers-landed-draft.md)
- [D27. A local error in the update after a land blocks the workspace](bug-d27-local-error-blocks-landed-workspace.md)
- [D28. A retry of `commit` or `revert` reopens a withdrawn change](bug-d28-retry-reopens-abandoned-draft.md)
- [D29. The rerun of a land has a wrong result across a client upgrade](bug-d29-land-rerun-across-upgrade.md)
- [D30. The merge queue lands a draft whose check fails by a signal](bug-d30-check-is-process-1.md)
- [D31. A second conflicting `revert --merge` exits 0 and reverts nothing](bug-d31-second-revert-does-nothing.md)
- [D32. A land says "nothing landed" after it completed a pending land](bug-d32-settled-land-is-not-named.md)
- [D33. A `commit --resolved` that fails has listed a part of the resolution](bug-d33-resolved-commit-lists-before-checks.md)
- [D34. A failed `commit` that is run again after an edit leaves a second open draft](bug-d34-commit-rerun-after-edit.md)
- [D35. A stack's rebase supersedes a concurrent resolution of a lower draft](bug-d35-rebase-races-resolution.md)
- [D36. The merge queue lands a reverted change again, if a draft is stacked on it](bug-d36-queue-lands-reverted-lower-draft.md)
- [D37. The rerun of a land lands, and then exits 1 without the id](bug-d37-scan-fails-after-land.md)
- [D38. A rebase is told that an open lower draft is closed](bug-d38-torn-draft-status.md)
- [D39. A draft that was committed before the workspace could move stays open after its edits land](bug-d39-unmoved-commit-stays-open.md)
- [D40. A commit before the workspace could move skips `--require-unchanged`](bug-d40-unmoved-commit-skips-guard.md)
- [D41. The merge queue lands a draft that its author replaced during the check](bug-d41-queue-lands-replaced-draft.md)
- [D42. `commit --resolved` confirms a conflict that its own update created](bug-d42-commit-confirms-own-conflict.md)
- [D43. A resolution that discards a draft leaves its earlier resolution open](bug-d43-discard-leaves-resolution-open.md)
- [D44. The merge queue takes a rebase onto an earlier base for a request to land again](bug-d44-queue-takes-old-base-for-request.md)
- [D45. A watch shows a draft as open that was never open](bug-d45-watch-shows-superseded-draft-as-open.md)
- [D46. The rerun of a resolution that moves a file to a freed path is refused](bug-d46-rerun-of-moved-resolution-is-refused.md)
- [D47. The merge queue guards less than it checked if a draft deletes its only project](bug-d47-queue-guards-only-deleted-project.md)
- [D48. `piton rebase` fails once a queue has landed every draft](bug-d48-rebase-fails-after-all-drafts-landed.md)
- [W1. `commit --resolved PATH` resolves every other conflict too](bug-w1-partial-resolve.md)
- [W2. A rename clears `unresolved`](bug-w2-rename-clears-unresolved.md)
- [W3. `discard` deletes ignored files when it restores their .gitignore](bug-w3-discard-deletes-ignored.md)
- [W4. `discard NAME` in a subdirectory erases the root's file](bug-w4-ambiguous-deleted-path.md)
- [W5. An unrelated ignored file is taken for a move](bug-w5-unrelated-ignored-file.md)
- [W6. A new .gitignore above the paths hides main's](bug-w6-outside-gitignore.md)
- [W7. `--keep-ignored` keeps files by the old rules](bug-w7-keep-ignored-old-rules.md)
- [W8. The mark of a conflict or of `add --force` outlives it](bug-w8-stale-forced-mark.md)
- [W9. After a power failure, truncated files land empty](bug-w9-truncated-files-land.md)
- [W10. After a power failure, a land deletes another author's file](bug-w10-lost-file-lands-as-deletion.md)
- [W11. A tracked file that moves to an ignored path lands as a deletion](bug-w11-ignored-move-lands-as-deletion.md)
- [W12. A write during `update` is deleted with the outgoing file](bug-w12-write-during-update.md)
- [W13. `commit --resolved` drops `--require-unchanged`](bug-w13-resolved-commit-drops-guard.md)
- [W14. A killed checkout leaves neither the old changeset nor the new one](bug-w14-killed-checkout-lacks-files.md)
- [W15. A change below a mount point deletes files, and then every command fails](bug-w15-mount-point.md)
- [W16. A read-only tracked directory deletes files, and then every command fails](bug-w16-read-only-directory.md)
- [W17. `checkout --clean` leaves a directory that the changeset lacks](bug-w17-obsolete-directory.md)
- [W18. `update --merge` fails on its own staging directory](bug-w18-merged-file-collision.md)
- [W19. With only bin/piton, a workspace of 50,000 files cannot be reused](bug-w19-large-workspace-reuse.md)
- [W20. After a restore, `--clean --keep-ignored` fails in every reused directory](bug-w20-keep-ignored-after-restore.md)
- [W21. An empty path selects everything](bug-w21-empty-path.md)
- [W22. `add --force NAME` in a subdirectory publishes the root's file](bug-w22-add-in-subdirectory.md)
- [W23. `update` exposes ignored files, and they land](bug-w23-update-exposes-ignored.md)
- [W24. `--clean --keep-ignored` deletes a nested repository](bug-w24-nested-repository-deleted.md)
- [W25. Moving an unresolved file that main deleted clears its mark](bug-w25-moved-untracked-conflict.md)
- [W26. A kept ignored file that main begins to track blocks later checkouts](bug-w26-kept-file-blocks-checkout.md)
- [W27. A `--clean` checkout that exits 4 has already deleted files](bug-w27-failed-clean-deletes.md)
- [W28. A union merge puts an ignored file on main](bug-w28-union-merges-ignored-file.md)
- [W29. A copy with conflict markers lands once its conflict has ended](bug-w29-copied-markers-land.md)
- [W30. A file that is renamed again during its resolution loses its history](bug-w30-resolution-loses-source.md)
- [W31. `land --resolved PATH` exits 1 after it finishes a rebase](bug-w31-resolved-land-with-path.md)
- [W32. `checkout NEW/.` fails](bug-w32-absent-directory-with-dot.md)
- [W33. `--require-unchanged NAME` in a subdirectory guards nothing](bug-w33-guard-in-subdirectory.md)
- [W34. Undoing a conflicting rename overwrites main's edit](bug-w34-rename-conflict-moves-back.md)
- [W35. A land from a root that a checkout moved deletes files from main](bug-w35-land-from-displaced-root.md)
- [W36. Commands beside `checkout .` fail instead of waiting](bug-w36-commands-beside-inside-checkout.md)
- [W37. A checkout cannot remove untracked entries of a read-only directory](bug-w37-untracked-read-only-directory.md)
- [W38. An exposed file lands after a rename, or when it is new in an exposed directory](bug-w38-moved-exposed-file-lands.md)
- [W39. A new ignored file inherits `add --force` from a deleted one](bug-w39-forced-mark-survives-status.md)
- [W40. A new file whose name starts with `.piton-staging-` is left out without a warning](bug-w40-file-named-like-staging.md)
- [W41. After a power failure during a land, its rerun lets a damaged file land](bug-w41-land-rerun-clears-power-failure-mark.md)
- [W42. `land --resolved` after a power failure confirms damage that nobody saw](bug-w42-resolved-confirms-unseen-damage.md)
- [W43. A rebase conflict that is resolved by keeping an ignored file lands as its deletion](bug-w43-ignored-resolution-lands-deletion.md)
- [W44. `commit` moves an edit to `.piton/saved` without a warning](bug-w44-saved-edit-without-warning.md)
- [W45. A land from a subtree that a killed checkout exchanged deletes every other file from main](bug-w45-land-from-exchanged-subtree.md)
- [W46. `land --resolved` replaces a file of main that no command has shown](bug-w46-rebase-hides-displaced-files.md)
- [J1. Two chroots share one daemon](bug-j1-daemon-in-another-chroot.md)
- [J2. In an unreadable working directory, a JVM writes its files elsewhere](bug-j2-unreadable-working-directory.md)
- [J3. Two signals interrupt the publication of a checkout](bug-j3-repeated-signal.md)
- [J4. A JVM exits 1 after a successful land if standard error is full](bug-j4-full-standard-error.md)
- [J5. The daemon keeps trusting a replaced authority](bug-j5-replaced-authority.md)
- [J6. The daemon cannot read `PITON_CA_FILE` from a descriptor](bug-j6-authority-from-descriptor.md)
- [J7. A JVM fails on a nonblocking standard output](bug-j7-nonblocking-output.md)
- [J8. A JVM with blocked output runs for 60 s after SIGTERM](bug-j8-blocked-output.md)
- [J9. A checkout through an absent parent throws in a JVM](bug-j9-absent-parent.md)
- [J10. A socket URL with a trailing slash exits 4](bug-j10-socket-url-slash.md)
- [J11. A checkout whose daemon exits gives exit code 4 with its directory changed](bug-j11-lost-daemon-exits-4-after-change.md)
- [J12. `checkout -` and a file size limit end differently in the launcher and in a JVM](bug-j12-launcher-differs-from-jvm.md)
- [J13. A checkout that the launcher repeats fails after it has changed its directory](bug-j13-repeated-checkout-reads-main-again.md)
- [N1. Small requests to land one large draft end every store](bug-n1-draft-lands.md)
- [N2. One landed file makes the blame follower end every store](bug-n2-blame-follower.md)
- [N3. Requests with long lists of paths end a host or a store](bug-n3-path-lists.md)
- [N4. Concurrent blames end a store](bug-n4-concurrent-blames.md)
- [N5. Two rebases or patches of a large file end a host](bug-n5-large-comparisons.md)
- [N6. `log --name-status` ends a host](bug-n6-log-name-status.md)
- [N7. Concurrent `cat --json` end a host](bug-n7-cat-json.md)
- [N8. Unread 409s of a large land end a host](bug-n8-unread-conflicts.md)
- [N9. One subject's upload starves other subjects' lands](bug-n9-upload-starves-lands.md)
- [N10. One subject's idle watches of drafts delay every read of main](bug-n10-draft-watches.md)
- [N11. An upload through a cache fails if its client pauses for 20 s](bug-n11-paused-upload.md)
- [N12. One diff of a renamed file with many lines ends a host](bug-n12-rename-fingerprint.md)
- [N13. One valid land of 480,000 files ends a host](bug-n13-large-land.md)
- [N14. Finished commands' arguments fill a host's heap](bug-n14-idle-parsers.md)
- [N15. A node is healthy before its socket exists](bug-n15-socket-after-health.md)
- [N16. Concurrent rebases of many files end a node](bug-n16-rebases-of-many-files-end-a-node.md)
- [N17. A small rebase over a huge changeset ends a node](bug-n17-small-rebase-ends-a-node.md)
- [N18. In an outage, a flood of misses ends a host with a full cache](bug-n18-miss-flood-ends-host.md)
- [N19. Concurrent large checkouts fail on a small host](bug-n19-concurrent-large-checkouts.md)
- [C1. With local reads, main is stale or goes back after a system suspend](bug-c1-system-suspend.md)
- [C2. With local reads, main goes back inside a region](bug-c2-shorter-path.md)
- [C3. With local reads, main is stale after a pause that stops every clock](bug-c3-stopped-clocks.md)
- [C4. A cache with a wrong clock accepts an expired token, or rejects a valid one](bug-c4-cache-clock.md)
- [C5. `last_known` is inside a stack](bug-c5-feed-event-end.md)
- [C6. A dead connection for large writes or fetches is never replaced](bug-c6-dead-connection.md)
- [C7. A cache's hung disk blocks later requests](bug-c7-hung-cache-disk.md)
- [C8. A slow upstream outlasts the request's deadline](bug-c8-slow-upstream.md)
- [C9. A rebase waits 132 s for a paused host](bug-c9-paused-host-long-call.md)
- [C10. In an outage, a cached blob above 1 MiB cannot be read by its id](bug-c10-large-blob-by-id.md)
- [C11. Shared caches lose objects of the tip, and never reload them](bug-c11-tip-eviction.md)
- [C12. No cache loads the trees that a feed event left out](bug-c12-omitted-trees.md)
- [C13. A subject's unservable misses fail its reads that the region can serve](bug-c13-miss-flood.md)
- [C14. A graceful stop of one cache fails requests at the hosts](bug-c14-graceful-stop-fails-requests.md)
- [C15. A land with a file above 1 MiB does not fail over](bug-c15-large-upload-failover.md)
- [C16. `abandon` does not try the second host](bug-c16-abandon-not-hedged.md)
- [C17. A long fetch cannot resume on a cold host](bug-c17-resumed-fetch.md)
- [C18. One job's short timeout fails another job's read](bug-c18-shared-timeout.md)
- [C19. A watch outlives an outage for longer with each host](bug-c19-watch-outlives-outage.md)
- [C20. A job with a second address fails while its host restarts](bug-c20-launcher-failover.md)
- [C21. In an outage, an unservable read fails other reads of its changeset](bug-c21-stalled-batch-fails-other-reads.md)
- [Q1. `grep --exclude ""` hides every match](bug-q1-empty-exclude.md)
- [Q2. Unicode classes in grep miss characters newer than Unicode 6.0](bug-q2-unicode-classes.md)
- [Q3. `piton blame` replaces bytes that are not UTF-8](bug-q3-blame-bytes.md)
- [Q4. An argument that is not UTF-8 selects another file or line](bug-q4-argument-not-utf8.md)
- [Q5. A blame that outlasts its deadline makes no progress on a retry](bug-q5-blame-progress.md)
- [Q6. A followed log lists other files](bug-q6-followed-log.md)
- [Q7. Concurrent blames through a host's socket exit 4 without waiting](bug-q7-hosted-blame.md)
- [Q8. An interrupted patch exits 1, and does not fail over](bug-q8-interrupted-patch.md)
- [Q9. A diff whose first bytes take 12 s always exits 4](bug-q9-slow-diff.md)
- [Q10. `git apply` rejects a patch below a directory whose name ends with a space](bug-q10-trailing-space.md)
- [Q11. Grep truncates lines of supplementary characters early](bug-q11-grep-truncation.md)
- [Q12. Grep rejects RE2's `\C`](bug-q12-any-byte.md)
- [Q13. A blame is a 413 because of an earlier file at its path](bug-q13-checkpoint-of-another-file.md)
- [G1. An import drops a directory that one old tree listed twice](bug-g1-repeated-tree-entries.md)
- [G2. The mirror omits lands that precede the last import](bug-g2-mirror-omits-lands.md)
- [G3. An export onto the wrong parent builds a wrong mirror](bug-g3-wrong-export-parent.md)
- [G4. A resumed import builds on a replaced parent](bug-g4-replaced-import-parent.md)
- [G5. `Blobs` does not compare received ids with requested ones](bug-g5-unchecked-object-ids.md)
- [G6. An import garbles authors and messages in declared encodings](bug-g6-declared-encodings.md)
- [G7. Git accepts a failed export as complete](bug-g7-failed-export-accepted.md)
- [G8. An accepted land makes the mirror fail `git fsck` for good](bug-g8-mirror-fails-fsck.md)
- [G9. An export changes the ids of plain commits](bug-g9-changed-commit-ids.md)
- [G10. The mirror fails on another cluster's trailer](bug-g10-foreign-trailer.md)
- [G11. An import stops at a short name that escaping makes long](bug-g11-long-escaped-names.md)
- [G12. An import does not retry its first reads](bug-g12-import-retries.md)
- [G13. An import does not count the empty directories that it drops](bug-g13-uncounted-empty-directories.md)
- [G14. A resumed import from a shallow clone does not name the cause](bug-g14-shallow-resume-message.md)
- [G15. An import accepts the mirror's own commits](bug-g15-import-of-mirror-commits.md)
- [G16. The mirror keeps a deleted file whose name starts with `%git%`](bug-g16-prefixed-names.md)
- [G17. After a restore, a mirror that is ahead never continues](bug-g17-mirror-after-restore.md)
- [G18. An import after a restore undoes a land](bug-g18-import-replays-full-export.md)
- [G19. The import of a mirror after a restore renames a file](bug-g19-import-renames-substituted-file.md)
- [G20. The import of a full export applies old lands again](bug-g20-full-export-is-imported-again.md)
- [G21. The import after a restore keeps a file that a lost land deleted](bug-g21-lost-land-undid-surviving-one.md)
- [G22. A stale spelling from 0.2.0 stops the mirror and its import](bug-g22-stale-spelling-stops-mirror.md)
- [G23. After a restore, the import stops at a commit of carried lands](bug-g23-import-recreates-carried-changeset.md)
- [G24. After a restore, the import stops at a land with a long message](bug-g24-import-rejects-exported-message.md)
- [G25 to G28. The mirror's authors and trailers, and two ways to stop following Git](bug-g25-to-g28-mirror-and-import.md)
- [O1. `restore` accepts a damaged backup](bug-o1-restore-of-damaged-backup.md)
- [O2. A second restore reuses the epoch](bug-o2-reused-epoch.md)
- [O3. `verify` calls an intact store damaged after a crash](bug-o3-verify-after-crash.md)
- [O4. A cache that runs through a restore serves the lost history](bug-o4-cache-through-restore.md)
- [O5. A store that is restored from a newer backup serves another history](bug-o5-store-from-newer-backup.md)
- [O6. `cluster status` misses a voter that the topology lacks](bug-o6-status-of-voters.md)
- [O7. After an interrupted `deploy`, changed nodes get the action `none`](bug-o7-interrupted-deploy.md)
- [O8. `cluster status` reports an outage during a key rotation](bug-o8-status-during-rotation.md)
- [O9. A cursor of the draft list survives a restore](bug-o9-draft-cursor-survives-restore.md)
- [O10. `deploy` never repairs raft-trust.p12 or ca.pem](bug-o10-unrepaired-trust-files.md)
- [O11. Backup generations made by `cp -al` share one lock](bug-o11-shared-backup-lock.md)
- [O12. A lost `backup.lock` blocks its directory](bug-o12-unsynced-backup-lock.md)
- [O13. The first backup after an upgrade deletes the one that a rollback needs](bug-o13-rollback-backup.md)
- [O14. An interrupted `cluster up` blocks its directory](bug-o14-interrupted-cluster-up.md)
- [O15. A killed `cluster up` leaves a node that `cluster down` does not stop](bug-o15-orphaned-node.md)
- [O16. A revoked token keeps working after one failed read of the key file](bug-o16-failed-key-reload.md)
- [Only a command begins a history](first-start.md)
- [O29, misread configuration values, and arguments that Git users type](bug-o29-and-misread-input.md)
- [O28. An expired node certificate keeps reading](bug-o28-expired-certificate.md)
- [O17. A watch that resumes across a restore skips events](bug-o17-watch-across-restore.md)
- [O18. An old `authority/` deploys a revoked key again](bug-o18-old-authority.md)
- [O19. `verify` stops at the first store that does not respond](bug-o19-verify-stops-early.md)
- [O20. `cluster status` reports no problem for a node with stale token keys](bug-o20-stale-token-keys.md)
- [O21. A store with a damaged `format.toml` never recovers](bug-o21-damaged-marker.md)
- [O22. `cluster status` reports a reloaded list of stores as stale](bug-o22-reloaded-store-list.md)
- [O23. A damaged `history` file blocks a cache for good](bug-o23-damaged-history-record.md)
- [O24. A store that is down brings back the draft rules of 0.2.0](bug-o24-down-store-closes-release-gate.md)
- [O25. An upgrade after a rollback to 0.2.0 stops a majority of the stores](bug-o25-upgrade-after-rollback.md)
- [O26. A store starts as an empty cluster after an interrupted `restore --config`](bug-o26-interrupted-restore.md)
- [O27. A rejected restore blocks the start that it advises](bug-o27-rejected-restore-blocks-start.md)
- [access-1, access-7. A read in progress, and a mount without its helper, deliver a redacted blob](bug-access-1-redaction-during-a-read.md)
- [access-11, adoption-3, access-14, adoption-8, operator-3. A restore undoes changes of the policy](bug-access-11-restored-policy.md)
- [access-12, R7, access-15. A redaction misses a conflict's blob, and blocks a cleaned large file](bug-access-12-merged-blob.md)
- [access-13. A mount reads new files after its token is revoked](bug-access-13-mount-outlives-revocation.md)
- [access-16, access-17, access-19, access-23. The audit log omits requests and targets, and holds a token](bug-access-16-audit-log.md)
- [access-2, access-3, access-21. A subject changes another's draft and is not named](bug-access-2-forged-attribution.md)
- [access-4. Any local user reads a node's files](bug-access-4-readable-data-directory.md)
- [access-5, access-22, review_leads-8. Running requests escape the rule for new ones](bug-access-5-running-requests.md)
- [access-6. A redacted blob that is also a message](bug-access-6-redacted-message.md)
- [access-8, access-9, access-10, access-20, assumptions-9, public_reports-9, public_reports-10, public_reports-11. The OIDC exchange chooses the wrong rule, key or time](bug-access-8-oidc-exchange.md)
- [adoption-15. After a restore, the queue lands a reverted change again](bug-adoption-15-restore-reopens-draft.md)
- [adoption-7. The migration as typed drops the tags of release branches](bug-adoption-7-migration-tags.md)
- [adoption-9. The GitHub recipe serves the monorepo for another repository](bug-adoption-9-insteadof-prefix.md)
- [assumptions-1, assumptions-5, assumptions-6. A restore takes a short reply for the end of the log](bug-assumptions-1-restore-trusts-a-short-listing.md)
- [assumptions-2, assumptions-3, store_leads-13, R14, R47. An unreadable object of the bucket is never repaired or reported](bug-assumptions-2-unreadable-object.md)
- [checkouts-1, leads-8. `--keep-ignored` applies the wrong ignore files](bug-checkouts-1-summarized-ignore-file.md)
- [checkouts-12. With only `bin/piton`, `checkout --glob GLOB DIR` fails](bug-checkouts-12-glob-before-directory.md)
- [checkouts-13. A probe deletes a tracked file](bug-checkouts-13-probe-name.md)
- [checkouts-2, checkouts-4, checkouts-8, ffiles-2. Files in a submodule's directory survive, vanish or land](bug-checkouts-2-submodule-directories.md)
- [checkouts-3, checkouts-7. A spare keeps stale files](bug-checkouts-3-stale-spare.md)
- [checkouts-5, checkouts-10. A summarized plan misses a symlink, or takes an error for absence](bug-checkouts-5-replaced-directory.md)
- [checkouts-6, ffiles-1. A checkout deletes what a process wrote into the spare](bug-checkouts-6-write-in-spare.md)
- [checkouts-9. A copy of a killed checkout takes the exchange for done](bug-checkouts-9-copied-exchange.md)
- [clients-1, clients-14, adoption-13. A resolved cherry-pick loses files, its message and its author](bug-clients-1-cherry-pick-merge.md)
- [clients-12. After a restore loses an ignore rule, the ignored file lands](bug-clients-12-lost-ignore-rule.md)
- [clients-13. An attached pattern loses its `=`, and `grep -h` exits 0](bug-clients-13-attached-values.md)
- [clients-2, clients-10, clients-15. A submodule's directory hides a move or an edit](bug-clients-2-moved-submodule.md)
- [clients-3, clients-9. `update` misses conflicts that a rebase finds](bug-clients-3-update-misses-conflicts.md)
- [clients-4, flate-1. A new ignore rule silently drops an added file](bug-clients-4-new-ignore-rule.md)
- [clients-5, clients-8. After a restore, `update --merge` keeps only a part of a lost change](bug-clients-5-lost-base.md)
- [clients-6. A commit that a push has landed gets an open draft](bug-clients-6-pushed-commit-lands-twice.md)
- [clients-7. The retry of a cherry-pick lists a second draft](bug-clients-7-cherry-pick-rerun.md)
- [consensus-1. One upload over a slow link stops every land](bug-consensus-1-slow-uplink.md)
- [consensus-2. A leader that nobody can connect to keeps leading](bug-consensus-2-unreachable-leader.md)
- [consensus-3. A store that restarts after a failed handover never passes the gate](bug-consensus-3-restarted-candidate.md)
- [core-1. A cache serves a release branch without an acknowledged land](bug-core-1-stale-branch.md)
- [core-2, core-3. A land is decided across a change of leader](bug-core-2-land-across-terms.md)
- [core-4. A leader that stops hands over to a full store](bug-core-4-unfit-successor.md)
- [D10. A host that loses two region caches learns a revocation after 10 s](bug-d10-host-loses-two-upstreams.md)
- [drafts-1, drafts-3. A racing land or a revert lands the file that a squash omitted](bug-drafts-1-squash-race-and-revert.md)
- [drafts-11. A second revert replaces the amended one](bug-drafts-11-second-revert.md)
- [drafts-2, drafts-15, drafts-9, review_leads-10, and the foreign rebase of access-21. A change leaves its target](bug-drafts-2-moved-change-lands-on-main.md)
- [drafts-4, adoption-1, adoption-14, drafts-10, drafts-14. A branch's change becomes one for main](bug-drafts-4-branch-lost-on-the-way.md)
- [drafts-5, fdrafts-3. A land on a branch counts as one on main](bug-drafts-5-land-on-branch-counts-for-main.md)
- [drafts-6. A rebase skips a required path that landed with a lower draft](bug-drafts-6-guard-skipped-in-lower-land.md)
- [drafts-8, drafts-12. A rebase misses a revert, or the revert of one](bug-drafts-8-reverts-in-squashes.md)
- [git_remote-1, leads-16. An import from a shallow clone makes every clone stale](bug-git_remote-1-shallow-import.md)
- [git_remote-12, adoption-12, git_remote-11, git_remote-18. A commit that was imported twice is taken for the wrong changeset](bug-git_remote-12-commit-with-two-imports.md)
- [git_remote-14, git_remote-15, leads-13. An import refuses a branch that it should accept](bug-git_remote-14-import-of-a-mirror.md)
- [git_remote-17. `git-remote-piton` ignores the second URL](bug-git_remote-17-second-url.md)
- [git_remote-2, public_reports-5, adoption-6, git_remote-7. One name permanently breaks Git for everyone](bug-git_remote-2-shadowing-names.md)
- [git_remote-5, adoption-5. `git push --delete` through a host's socket hangs](bug-git_remote-5-deletion-hangs.md)
- [git_remote-6. A blobless checkout waits for its own memory](bug-git_remote-6-wait-for-own-memory.md)
- [git_remote-8, leads-10, leads-11. An import ignores a rewound branch or a changed tag, or renames a tag](bug-git_remote-8-changed-refs.md)
- [leads-1, git_remote-10, git_remote-9. A push and its drafts disagree](bug-leads-1-rejected-push-lands-in-part.md)
- [leads-17. `--clean --in-place` saves an edit that has a hard link](bug-leads-17-hard-linked-edit.md)
- [leads-2, checkouts-11. An edit that changes no time is invisible](bug-leads-2-edit-without-time.md)
- [leads-4, review_leads-3, review_leads-4, review_leads-14. A cache without the current policy serves anyway](bug-leads-4-cache-without-a-policy.md)
- [leads-5. A full disk leaves a part of the new files](bug-leads-5-full-disk-behind-substitute.md)
- [leads-9. A checkout hides the conflicts of a rebase](bug-leads-9-checkout-during-rebase.md)
- [mounts-1, mounts-2. Masks and volumes in a mount are invisible](bug-mounts-1-mount-points.md)
- [mounts-10, mounts-11. A stalled helper or one write error disables mounts](bug-mounts-10-stalled-helper.md)
- [mounts-12. In a draft's mount, `land --resolved` cannot keep the draft's side](bug-mounts-12-resolved-conflict.md)
- [mounts-13. A host's pause of 17 s fails reads](bug-mounts-13-paused-host.md)
- [mounts-14. `.piton/mount` ignores `noexec`](bug-mounts-14-view-noexec.md)
- [mounts-15. Named large files are not fetched ahead](bug-mounts-15-large-files.md)
- [mounts-3, mounts-4, mounts-5, review_leads-9. After a reboot a job gets other edits, or loses its own](bug-mounts-3-saved-mount-identity.md)
- [mounts-6, mounts-7. A mount needs another job's changeset](bug-mounts-6-lower-layers.md)
- [mounts-8. A power failure damages a mount's state](bug-mounts-8-power-failure.md)
- [mounts-9. A mount whose base a restore lost cannot keep its edits (not fixed)](bug-mounts-9-lost-base.md)
- [operator-1, operator-2. After a recovery from a minority, caches keep what main has lost](bug-operator-1-caches-keep-lost-entries.md)
- [operator-10. After a land has raced a squash, no later backup can be restored](bug-operator-10-unrestorable-after-race.md)
- [operator-4. After the bucket's mount was absent, the bucket has a gap and the lag reads 0](bug-operator-4-absent-mount.md)
- [operator-8. After a drill, a restore drops a rule that no history removed](bug-operator-8-drill-drops-rule.md)
- [operator_tools-2 and other reports that were not true](bug-operator_tools-2-reports-of-the-tools.md)
- [operator_tools-7. Without a leader, `store list` hangs for 128 s](bug-operator_tools-7-retries-in-extra-timeout.md)
- [public_reports-1, adoption-2. A rebase in a view restores deleted files](bug-public_reports-1-rebase-in-view.md)
- [public_reports-13. `--shallow-exclude` refuses an annotated tag](bug-public_reports-13-shallow-exclude.md)
- [public_reports-2, git_remote-3. A push in a view of a branch lands on main](bug-public_reports-2-view-of-branch-pushes-to-main.md)
- [public_reports-3, public_reports-4, adoption-4, leads-6. MCP's edits damage files](bug-public_reports-3-mcp-edits.md)
- [public_reports-6. A mount's constant modification time runs stale bytecode](bug-public_reports-6-constant-time.md)
- [public_reports-8, assumptions-10. `piton mcp` never answers an early request or a batch](bug-public_reports-8-mcp-handshake.md)
- [R11. An overloaded host neither serves nor refuses a large job](bug-r11-unbounded-wait-of-large-jobs.md)
- [R2. A thread dump crashes a busy store](bug-r2-thread-dump-crashes-store.md)
- [read_limits-1. A node at its limit of processes stops serving, and stays ready](bug-read_limits-1-thread-limit.md)
- [read_limits-11. A moment without a free descriptor deletes cached data](bug-read_limits-11-descriptor-limit.md)
- [read_limits-2. Responses that wait crash a host](bug-read_limits-2-memory-of-waiting-responses.md)
- [read_limits-4. Concurrent checkouts of large files crash a host](bug-read_limits-4-large-files.md)
- [read_limits-5. Many paths in a wide directory crash a host](bug-read_limits-5-paths-of-a-miss.md)
- [read_limits-6. A hosted `show` that resumes prints a damaged patch](bug-read_limits-6-resumed-output.md)
- [read_limits-9. A steady slow reader is disconnected](bug-read_limits-9-slow-reader.md)
- [recorded-1, review_leads-5. A delayed change of the policy undoes a later one](bug-recorded-1-repeated-policy-change.md)
- [recorded-2, recorded-3, leads-3. A store takes its own clock for the majority's](bug-recorded-2-unconfirmed-clock.md)
- [recorded-4. In an outage, a query fails only after up to 30 s](bug-recorded-4-timeout-without-progress.md)
- [recorded-5, recorded-6, access-18, access-24. A redaction fails requests that do not need the blob](bug-recorded-6-redaction-fails-unrelated-requests.md)
- [recorded-7. A mount whose base has a redacted file cannot update](bug-recorded-7-update-of-a-mount.md)
- [review_leads-1, drafts-7, fdrafts-5. After a squash or an amendment reuses a path, a merge edits the wrong file](bug-review_leads-1-replaced-file.md)
- [review_leads-13, ffiles-4, flate-2. A repeated `unmount` fails](bug-review_leads-13-repeated-unmount.md)
- [review_leads-2, review_leads-6, drafts-13, and the sibling of a reverted squash. An old draft can still land](bug-review_leads-2-old-draft-stays-landable.md)
- [review_leads-7, R67. Trust rules or old ids fill the policy](bug-review_leads-7-full-policy.md)
- [search-1. One `log -G` stalls a host](bug-search-1-quadratic-searches.md)
- [search-2. While main moves, `diff main~2 main~1` is empty or wrong](bug-search-2-two-reads-of-main.md)
- [search-3. Concurrent `show` jobs crash a host](bug-search-3-memory-of-patches.md)
- [search-5. Two blames on a long branch never complete](bug-search-5-blames-on-a-branch.md)
- [search-6, leads-7. In a pause of the stores, `git:COMMIT` names a changeset off main](bug-search-6-commit-in-an-outage.md)
- [search-7, R65. Cache damage that passes the checksum fails reads for good](bug-search-7-damaged-blob.md)
- [search-8, public_reports-12, clients-11. A query fails, or finds nothing, for valid input](bug-search-8-many-paths-and-globs.md)
- [search-9. `log --grep` matches across lines](bug-search-9-log-grep-lines.md)
- [storage-1. Deep paths end every store when it seals](bug-storage-1-deep-paths-in-sealing.md)
- [storage-2. Drafts or branches on evicted revisions fill every disk](bug-storage-2-copies-fill-the-disk.md)
- [storage-3 and other faults of the bucket's upkeep](bug-storage-3-lag-and-upkeep-of-the-bucket.md)
- [storage-5, store_leads-11. With the bucket down, some reads at a tip fail](bug-storage-5-tips-that-need-the-bucket.md)
- [storage-7 and other faults in what a restore chooses](bug-storage-7-restore-chooses-wrongly.md)
- [store_leads-1, store_leads-2. After a recovery from a minority, a restore returns what main had lost](bug-store_leads-1-bucket-keeps-lost-entries.md)
- [store_leads-12, R3, R43, R5. Damage on every store stops main, although each object has a copy](bug-store_leads-12-every-store-damaged.md)
- [store_leads-3, store_leads-4, store_leads-5, store_leads-7. Sealing stops, and the disk fills](bug-store_leads-3-sealing-stops.md)
- [store_leads-8. Lands on a branch make lands on main fail](bug-store_leads-8-branch-lands-hold-permits.md)
- [W55 in a mount. A directory that moves to an ignored path lands as a deletion](bug-w55-moved-directory-in-mount.md)
- [write_limits-1. Drafts in a wide directory end every store](bug-write_limits-1-wide-directory-git-ids.md)
- [write_limits-2. A burst of drafts exhausts the leader's heap](bug-write_limits-2-trees-of-drafts.md)
- [write_limits-3. A restarted follower never catches up under uploads](bug-write_limits-3-repeated-snapshots.md)
- [write_limits-4. The land of a stack of large drafts gets a false "no quorum"](bug-write_limits-4-round-trips-of-a-stack.md)
- [`store add` can skip the check of a new voter's release](bug-release-check-of-a-new-voter.md)
