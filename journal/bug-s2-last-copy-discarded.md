# S2. A damaged store discards the last copy

**Found by** an independent tester of the stores and one of operations (a model).

**How it showed.** Stores that were damaged one after another each moved their state aside, and main restarted empty in the same epoch.

**Cause.** `StoreRecovery` counted every configured store that responded to `/v1/status`. A new, replaced or just emptied store responds
too. A second discard also deleted the first one's `damaged/`.

**Fix.** A replica that starts without a log writes the marker `incomplete`, and deletes it once it has caught up as a voter. `DiscardRule`
counts only voters without the marker, and takes the voters from their logs. Each discard gets its own `damaged/N`.

Counting ready peers was rejected: after a full restart their gates await the damaged store. A log index above 0 would count a partial copy.

**Cost.** A damaged store waits until replaced peers have caught up. Repeated damage keeps several copies on disk. One marker file and one
status field.

**Test.** `DiscardRuleTest`; `DivergenceTest` for the marker across restarts.
