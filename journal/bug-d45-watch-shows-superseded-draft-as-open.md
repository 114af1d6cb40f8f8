# D45. A watch shows a draft as open that was never open

**Found by** an independent tester of drafts (a model).

**How it showed.** A drop marker had an `open` event before its `superseded` one, so a consumer could take it for a proposal. A rebase onto a base before its change's land had one too.

**Cause.** A log entry adds each draft as open, and then supersedes it in the same write.

**Fix.** A read omits an `open` event if the same entry supersedes that draft. The stored events are unchanged, so no entry type is new, and old markers are covered.

**Cost.** One more scan for each entry with an `open` event of a draft that is no longer open.

**Tests.** `ResolvedDraftTest.watchNeverShowsADropMarkerAsOpen` and `DraftIndexModelTest`.
