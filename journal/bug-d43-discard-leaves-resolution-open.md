# D43. A resolution that discards a draft leaves its earlier resolution open

**Found by** an independent tester of drafts (a model).

**How it showed.** `commit --resolved` lost its response. The author took main's version instead, and the rerun exited 0. A queue then landed the first resolution.
A second resolution of the same draft did that without any fault.

**Cause.** A drop supersedes its source, and the change's open draft only if that has an earlier base. The first resolution had the same base.

**Fix.** If a resolution leaves nothing of a draft, the publication drops the change's open draft by name. The checks of who may replace a resolution apply.
If a queue has already landed the first resolution, the rerun also exited 0. It now completes the rebase, names that changeset and exits 1.
A tester of the fix (a model) got that advice for a land that was already reverted, which is now exempt.

**Rejected.** Changing the rule of the base needs a new entry type, and lets a late rebase without resolutions close a newer draft.

**Cost.** A discard over HTTP replaces whichever draft is open when it arrives, as any resolution does. The `piton` command names the draft that it saw,
and reads the states of both stacks afterwards.

**Tests.** `ResolvedDraftTest.discardReplacesAnEarlierResolution` and `RepeatedDraftTest.discardNamesTheLandOfAnEarlierResolution`.
