# One cluster version in place of release gates

## The problem

Each release that changed a rule added a gate of its own: `listOutdatedVoters`, `canUseChangeRules`, `canBeginHistory`, a marker file, and a flag in
the probe. Each treated a silent voter differently. Eight commands had 14 entry types, all applied by one method of 115 lines. Migrations were numbered by their
position in a list, and ran at open whatever the peers ran. The next one would have had number 4, which entry `10` already writes, so every
database with a history id would have skipped it (O30). Five features were about to add entries and column families at once.

## The decision

As in etcd, the leader replicates the minimum of the voters' releases, and it never decreases. Three checks read that one number.

| Check | Protects |
|---|---|
| `LogClient.proposeEntry` rejects a type above the version | A 0.6.0 voter, which stops at an unknown type |
| The state machine rejects it too | Determinism: an entry can commit although the one before it, which raised the version, did not |
| A column of version 7 does not exist before it | A 0.6.0 store that needs a snapshot |

`requireClusterVersion` gives writers the refusal, with the stores to upgrade. It is a 503, since the same request succeeds later. A 400 would come sooner, because
nodes retry a 503, but a merge queue would take it for a fault of the change.

An entry type is now one record with its encoding and its effect, and one line in `EntryTypes`. A separate stateless handler class for each would have doubled the
files. `StoreStateMachine` went from 454 lines to about 280. Only a land that appends bypasses `applyTo`, because consecutive batches overlap.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| How does a new cluster start at 7? | Entry `10` and then `11`; one entry that does both | One entry, `14`. With two, the second can be lost in an election, and a new cluster would refuse a feature while a voter is down |
| What is the version before the first entry? | 6; the one that the first entry would set | The latter. Otherwise the first write could not use a new type, and an empty cluster would look half upgraded |
| Does a voter that reported 7 and then went silent count? | Yes, as in the old gates; no | No. It may be in the middle of a rollback. A new or restored cluster still ignores silent voters, since they have no state to lose |
| Where does a gated migration run? | At the next open; in the entry | In the entry, so every replica has it at the same index. It must therefore be short; a long one needs a cursor and entries of its own |
| A column below its version | Every reader checks the version; reads find it empty | Empty. A missed check would be a failure that only a mixed cluster shows. A write is `unavailable`. It was an assertion at first, but a restored store reports version 7 just before its first entry, and the first background writer would have met that |
| A peer before 0.6.0 | Exit; treat it as silent, and log the advice | Silent. An old binary that is started by mistake must not stop a working store |

## What I guessed wrong

- That the probe's `release` tells 0.6.0 from earlier releases. Releases 0.4.0 to 0.6.0 all report 4. Only 0.6.0 sends the response's two last booleans, so
  a response that ends early is the test, and this release keeps sending them.
- That the records `p` and `r` could go with the gates. A 0.6.0 store reads them from a snapshot, so the entries still write them.
- That an unused column family is harmless. RocksDB refuses to open a database unless the caller lists every family: 0.6.0 exits with `Column families not opened: git`.

## Evidence

`ClusterVersionTest` covers the rules, and `RollingUpgradeTest` the upgrade under load. By hand, with the released builds on three stores:

| Step | Result |
|---|---|
| 0.7.0 leads two stores of 0.6.0, 300 MB land, and one of those is emptied | It loads the leader's snapshot; version 6 |
| The other two are upgraded | Version 6 after the first, and 7 within 2.5 s of the second; `verify` of the 0.6.0 client finds no problem |
| A client of 0.7.0 addresses an upgraded follower while 0.6.0 leads | Commits, amendments and reverts work; a squash and a Git clone are refused, with the store to upgrade |
| Caches are upgraded before the last store, against the procedure | A commit that reaches the 0.6.0 store is a 400, `the encoding has trailing bytes`; `verify` finds no problem |
| All stores are killed 0, 50, 200 and 1,000 ms after the version rises | They restart at 7, and serve the same Git commit id; `verify` finds no problem |
| 0.6.0 starts on a database of version 5 | It exits; 0.7.0 then starts on the same files |
| 0.7.0 starts beside two stores of 0.5.0 | It is never ready, and logs the advice; 0.5.0 then starts on the same files |

## The three bugs of mixed releases

O2 needed a running store of 0.3.0 or earlier, which the minimum version excludes. M36 and O18 come from facts that 0.4.0 and earlier did not record, which no code can
recover. Each has an upgrade step in the changelog; without that step, data of those releases still shows them.
