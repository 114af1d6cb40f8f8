# D1. A landed change stays open, and a queue lands it again after its revert

**Found by** an independent tester of merges (a model).

**How it showed.** A superseded draft landed. Its rebase stayed open, and after a revert the merge queue rebased and landed it.

**Cause.** The land changed only the row of the draft that landed, and assumed that this was the open one.

**Fix.** A land supersedes every open draft of its change. A rebase that is published after the land, onto a base before it, is listed and
superseded in one entry. `ChangeRules` holds these rules, and those of D2, D5, D17 and D19.

They have new entry types, `09` to `0d`, which the leader writes once every voter has reported release 0.3.0. One entry that switches the
meaning of the old types was rejected: an old replica that installs a snapshot would skip it, and then diverge silently. `StaleDraftRepair`
supersedes the rows that 0.2.0 left open, through the log. A migration was rejected, because replicas migrate at different log positions.

**Cost.** Five entry types, and no return to 0.2.0 after the first. A land or a rebase reads every row of its change. A store scans the
state blocks once when it first leads.

**Tests.** `ChangeLifecycleTest`: `landOfSupersededDraftClosesItsChange`, `onlyRebaseOntoTheLandReopensAChange`,
`upgradeSupersedesDraftsThatEarlierEntryTypesLeftOpen`, and the seeded `lateAttemptsChangeNothing`. `DraftIndexModelTest` compares the index
with a model.
