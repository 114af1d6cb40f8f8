# The checks of release 0.7.0

## Timings

**Problem.** `piton sim bench --executable` has no large checkout, `cat` or `land` that the first version can run. `scripts/measure-release` uses only commands that every version has,
and one load generator for lands. It compares every file with Git's, and main with the acknowledged lands. Of a blame it checks the lines, not their changesets.

The first version (`a0eaae0`), 0.6.0 (`d0cf7db8`) and 0.7.0 (`e8ecd7ff`, before sealing was paced) alternated on a virtual machine with 32 AMD EPYC cores and ext4, each with its AOT caches.
The repositories are `piton sim generate --seed 918273`, with `--scale 1 --commits 1000` and `--scale 10 --commits 300`. The second ran with `--stores 1 --no-lands`, to fit the time. Each cell has the three rounds in order.

| Measure | First version | 0.6.0 | 0.7.0 | 0.6.0, 300,000 files | 0.7.0, 300,000 files |
|---|---|---|---|---|---|
| Checkout of 3 directories, cold, ms | 48.6; 41.5; 40.1 | 37.7; 33.0; 35.3 | 39.7; 33.1; 32.8 | 64.5; 41.6; 34.7 | 31.2; 31.1; 28.1 |
| The same, warm | 26.8; 25.2; 24.0 | 26.4; 22.8; 22.2 | 28.2; 24.0; 21.2 | 28.2; 27.6; 17.5 | 20.1; 21.2; 19.0 |
| Checkout of 30,000 files, cold | 2746; 2528; 2477 | 3903; 3551; 3568 | 1929; 1599; 1488 | 5091; 7755; 2890 | 1693; 1525; 1548 |
| The same, warm | 615; 414; 381 | 1164; 1125; 1070 | 707; 624; 589 | 1431; 1293; 1025 | 608; 654; 584 |
| `cat`, cold | 23.5; 27.0; 25.6 | 15.9; 12.7; 14.8 | 15.8; 15.5; 12.4 | 19.8; 18.4; 11.3 | 13.0; 11.7; 11.2 |
| `cat`, warm | 19.4; 19.4; 20.5 | 14.9; 13.2; 13.6 | 15.7; 15.2; 13.0 | 19.7; 21.3; 11.4 | 13.8; 12.0; 12.3 |
| `blame`, cold | 26.9; 29.5; 26.7 | 16.1; 15.5; 15.5 | 15.9; 15.7; 16.2 | 24.6; 23.6; 20.1 | 18.9; 17.6; 18.6 |
| `blame`, warm | 19.9; 22.2; 20.8 | 15.2; 13.0; 15.8 | 16.9; 16.0; 12.3 | 21.4; 18.9; 11.1 | 13.1; 11.8; 12.0 |
| `land` of one file | 83.4; 75.6; 77.9 | 74.7; 70.4; 68.6 | 83.8; 79.7; 67.7 | 99.3; 99.8; 59.1 | 72.5; 64.0; 67.8 |
| Lands/s of 256 writers, for 4 s | 8158; 9797; 8627 | 5705; 3767; 9261 | 6183; 8827; 8913 |  |  |
| Their p99, ms | 68.5; 94.7; 71.4 | 124.6; 150.9; 54.2 | 72.5; 52.8; 51.2 |  |  |
| Import, s | 9.8; 8.1; 7.8 | 7.3; 9.2; 8.6 | 11.9; 8.5; 7.3 | 34.6; 30.4; 21.9 | 25.0; 19.4; 22.7 |
| `cluster up`, s | 4.6; 4.8; 4.5 | 4.3; 4.9; 5.0 | 7.0; 6.4; 5.4 | 7.4; 7.0; 5.6 | 6.7; 6.1; 6.6 |
| From the import until the nodes are idle, s, at most 40 | 4; 5; 5 | 14; 20; 18 | 14; 11; 12 | 40; 40; 40 | 38; 35; 40 |
| A host's anonymous memory after the small jobs, MB | 291; 277; 296 | 271; 335; 268 | 290; 274; 317 | 333; 300; 312 | 273; 285; 276 |

**The machine was not quiet.** Its processors waited for their host for 240, 257 and 27 s during the rounds of the two earlier versions, and 148, 32 and 12 s during those of 0.7.0.
So the medians flatter 0.7.0, and only the third round compares like with like. 0.6.0 was also still busy with the large import when its jobs began, as 0.7.0 was once.

- **Large checkouts are the only gain over 0.6.0 in every round:** 1.9 to 2.4 times cold and 1.8 times warm in the third.
- Lands, imports and small jobs are level with 0.6.0. The medians of 5,705 and 8,827 lands a second are no gain: the third round has 9,261 and 8,913.
- **Slower:** `cluster up` with three stores, in every round; it now also begins the history. In the third round with 300,000 files, `land` took 68 ms against 59, and a warm small checkout 19.0 against 17.5.
  A `land` from a sparse workspace now fetches the `.gitattributes` above its paths. Neither cause was isolated.
- **The first version wins a warm large checkout,** 381 to 615 ms against 589 to 707, and is idle sooner after an import. Its client's daemon wrote the files; today the host does, through the launcher. That was not profiled.
  It loses cold checkouts, `cat` and `blame`, and lands at today's rate.

## The reproductions of earlier bugs

242 of the 244 scripts ran, each in its own network, mount and process namespaces, on builds from `374a3173` to `23268fd6`, mostly at load averages of 80 to 240. **241 passed, and no bug was back.**
Six of those needed a change, and six others also had runs that failed on the loaded machine. The harnesses need `piton cluster init`.

| Script | Result |
|---|---|
| `merges/valid_resolutions_of_stack_are_rejected` | Outdated: a stack is now resolved draft by draft. Passes in that form |
| `caches/hung_cache_disk_blocks_later_requests`, `server_leads/dropped_disk_cache_never_reloads_tip` | Outdated: a cache has `*.frames`, not `*.blob`. Pass with that name |
| `caches/running_cache_serves_old_epoch_to_new_tokens` | Outdated: its harness now keeps the store's data, which the script must delete before its restore. Then passes |
| `operations/pending_land_never_settles_after_restore` | Outdated: the fetch of `.gitattributes` fails first, so the land exits 4, not 5. Passes with a whole checkout |
| `server_leads/damaged_store_ignores_new_peer_address` | Waits for a log message that does not come, as on 0.6.0. Passes if it waits for the recovery gate's |
| `jobs/repeated_signal_interrupts_publication` | **Cannot set up its case,** as on 0.6.0: it never sees a publication in progress |
| `node_leads/draft_stack_blame_never_completes` | Failed its limit of 45 s at a load of 170. Then 0.6.0 and 0.7.0 passed side by side, in 27 and 28 s |
| `stores/lagging_follower_fills_its_disk` | Passed at a load of 33. On `23268fd6`, at 120 to 190, it exceeded its time limit once, and once its 70 s for catching up, of which the peers' verification took 49. With longer limits, 0.6.0 and 0.7.0 side by side each caught up in 24 s |
| `limits/concurrent_draft_lands_crash_stores`, `stores/damaged_copy_blocks_recovery`, `server_leads/damaged_manifest_destroys_follower_database` | Exceeded their time limits at loads of 130 to 190, the last twice. Then passed |
| `connectors/large_file_land_does_not_fail_over` | Once, the upload did not go to the first host, whose connection it breaks. Then passed |
| `workspaces/power_failure_lands_truncated_file`, `known_clients/power_failure_lands_deletion` | **Not run:** they attach loop devices, which the whole machine shares |

## The fixture

`0.7.0.zip` has the formats of `d4098b71`. It takes 384 KB against 182 for 0.6.0; most of the difference is a second repository, with packs and a bucket.

- **A latent flake.** `/v1/show` gives null for `git_id` and a draft's `state` if their lookup exceeds 3 s, or 250 ms after a failure, and the fixture compares whole responses.
  Both the recording and the comparison now wait for those fields. This was found by reading, not by a failure. The first condition forgot that a changeset of a release branch has neither sequence nor state.
- **The bucket had no checkpoint,** since a leader uploads its whole log instead while it has it. The writer now damages the first segments and restarts the store, whose scrub uploads one. All later entries stay in the log.
- **Cost.** The new archive added 138 s to the class's 839, at a load of about 170. Restores took 280 s of that total, each onto a cluster of ten nodes. Now only the oldest backup gets one, and the others one store.
- Its tests passed on 20 cores, on 2, and with the clock 400 days ahead.

## The upgrade, the README and the package

At `23268fd6`, the [upgrade of nine running nodes](upgrade-check-0.7.0.md#a-running-deployment) passed again: 2,876 lands, each read back through the other host, 707 checkouts and 18 updates of the mirror, with no error and no lost land.
Four workspaces of 0.6.0 landed, and no first `land` warned of an earlier one. A clone had the mirror's tip. Both releases restored the backup of 0.6.0.

On a fresh clone, `./piton demo` and the README's local cluster passed. The archive of `scripts/package` was unpacked read-only, with the checkout and the system's JDKs hidden.
Through a link, it ran a cluster, an import, 15 lands that were each checked out at once, and the README's checkout, mount, Git and `curl` examples. `piton mcp` reported 0.7.0.

Comparing the options, configuration keys, metrics, variables and endpoints of both releases found no removal that the changelog lacks. It lacked one step: the new backup after `import --anchor`.
