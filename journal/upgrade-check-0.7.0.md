# The upgrade from 0.6.0, and the earlier reproductions

[The checks of the release](release-0.7.0.md) repeat and complete these.

## A running deployment

A deployment of 0.6.0 had 3 stores, 2 caches of each tier and 2 hosts, all on one machine at a load average of 70 to 130. It was upgraded once, by the steps of the
[changelog](../CHANGELOG.md) and of [Upgrading](../docs/operations.md#upgrading), while four clients landed and read, one checked out, and a Git mirror followed main. Each client had both hosts' addresses.

| Subject | Result |
|---|---|
| Load | 3,659 lands, each read back through the other host, and 583 checkouts. No error, and every acknowledged land is at its sequence |
| `cluster init` against stores of 0.6.0, and `cluster status` after each node | The history was recorded; no problem was listed |
| Workspaces of 0.6.0 with an edit, a moved file and a stack of drafts | Each landed and updated with the new client. A fourth landed with the old one |
| The mirror, whose commits had `Signed-off-by` | `import --anchor` after the last store, and `import` again from a complete clone. A clone from Piton then had the mirror's tip and the annotated tag, and passed `git fsck` |
| Backups | The directory of 0.6.0 took the next backup, and kept the earlier one, which both releases restored |
| `store compact` and `verify --full` under load | No problem |

**One oddity, not fixed.** Two of the three first runs of the new `piton land` warned that the change had "already landed" and was not applied again. Probably the response to a hedged request came first.

## The reproductions of earlier bugs

**Only 99 of the 244 scripts ran,** taken from all directories in turn, at a load average of 120 to 260: 97 passed, and none showed its bug. Their harnesses needed `piton cluster init` after the first start, and that of the caches had to keep its stores' data.

| Script | Result |
|---|---|
| `caches/hung_cache_disk_blocks_later_requests` | Outdated: it looks for RocksDB's blob files, which the disk cache no longer has |
| `server_leads/damaged_store_ignores_new_peer_address` | Could not set up its case, as on 0.6.0 |
| `caches/dead_bulk_connection_is_never_replaced` | Counted as passed. An earlier run, at a load average near 200, got a 503 for a land of its setup after 9.6 s |
| `workspaces/power_failure_lands_truncated_file`, `known_clients/power_failure_lands_deletion` | Left out: they attach loop devices, which the whole machine shares |

## The fixture

`BucketFixture` adds a second repository to a release's archive. With it the test that writes the archive took 4.5 minutes at a load average of 160, against 2 without, so only `-DcompleteFixture` includes it.
Its bucket began with its cluster, so it has a log and evicted packs, but no checkpoint.
