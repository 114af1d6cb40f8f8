# Independent review of the changes after 1f240f8

A model that wrote none of the code read the riskiest changes for lost data and wrong answers, and
wrote tests for its suspicions. All runs were on a shared, overloaded machine, so no time is reported.

## Confirmed and fixed

**A valid large land could get a final 400.** The leader reads its tip, and then the land's base. A
client can learn a base from a follower before the leader has applied it, so the base can be newer
than that tip. `LandPreparer` allowed for this, but `TreeStager` applied the files to the older tip.
Deleting a file that the base had created then failed with `deleted path="old" is not a file in the
base`. Staging ran outside the rule that a refusal counts only after a read index, and clients treat
INVALID_REQUEST as final for every attempt. No data was lost.

The fix moves staging under that rule. Refusing a base beyond the tip in `LandPreparer` would also
work, but needs one check for changes and one for stacks, and leaves staging's other errors
unconfirmed. `LargeLandTest.landsOnBaseThatLeaderAppliesDuringPreparation` failed before the fix. It
widens the interval between the two reads with a token scope of 500,000 paths.

## Tested, nothing found

The committed tests are shorter versions of these runs.

| Suspicion | Test | Run |
| --- | --- | --- |
| Collection, staged trees, the history backlog, pipelined batches and snapshots interfere across restarts | `MixedWriteFaultTest`: real Raft, each land's and each history answer compared with main, then each replica verified | 3 seeds of 12 restarts: 1,557 landed, 122 conflicts, 5 refusals, 293 collected uploads |
| A restarted store, or one that is handed leadership, answers a stale tip | The same test, with a read of main before each land | 25 restarts, each followed by a request to transfer leadership to that store |
| A hedged or retried land is reported as refused although a node may have landed it | `FailoverTest`: 3 nodes that refuse, stay silent, disconnect or answer "unknown", with random delays | 600 cases: 420 unknown, 180 refused, none wrongly |
| A pooled buffer or a batched TLS record carries one answer's bytes into another | `TlsTransferTest`: 4 readers on one client verify every object and abandon about half of their answers | 1,600 fetches |

The restarts are clean shutdowns in one process. They do not cover a crash or a full disk, and the
test does not check whether a restarted store needed a snapshot.

## Read only, nothing found

- **Collection after a restore.** The list of drafts is keyed by log index, so a log that restarted
  at 0 would hide new drafts from the reference index. A restore continues from the applied index.
- **Blame between a batch's write and the publication of its backlog item.** Every history read
  waits for the published tip, which follows the item. Skipped blame is derived on demand.
- **A path's last touch.** The background index writes it with a maximum merge, and a replay covers
  only later sequences, so it cannot move below an applied touch.
- **The recovery gate.** Its early exits only keep an earlier bound, and every bound is safe. A
  hand-off is accepted only by an open gate. Flow control and the election timers only delay
  messages. Readiness is advisory: a read of main takes a read index in any case.
- **Restarts after a full disk, and reloaded peers.** Each restart passes the gate again, which takes
  the membership from the most recent log, not from the configuration.
- **Bundles, `Want.Changes`, `SubtreeCache` and CLOCK eviction.** They hold objects by content id,
  which the receiver verifies. Hints follow the walk, so resuming by object count stays correct.

## Unconfirmed

- The client treats INVALID_REQUEST as final even after an unanswered attempt. A node also uses that
  code for an unknown protocol version and for malformed HTTP, which say nothing about the other
  attempt. Only one protocol version exists, and no way to trigger this was found. A second version
  needs another code for it.
- A snapshot download links the previous download's files without reading them again. Damage in
  between is left to RocksDB's checksums and the object ids.

## Cleanup

`ObjectTable.findBlob` had its own decoder of upload records, and now uses `UploadTable`'s. A search
for members that no main code names found only one accessor for tests.
