# checkouts-1, leads-8. `--keep-ignored` applies the wrong ignore files

**Found by.** Independent testers of checkouts (models).

**How it showed.** In a workspace of over 500 files, `checkout --clean --keep-ignored` deleted `.env` (checkouts-1). In any workspace it kept a job's `.gitignore` that includes itself, which then landed (leads-8).

**Cause.** The planner took a `.gitignore` for tracked only if the plan listed it, but a summary has one entry for a run of files. Separately, an ignore file that was to be removed was judged again without its own rules.

**Fix.** An ignore file counts as untracked only if the scan reports it so, which is exact in both plans. The verdict on such a file is recorded with its directory.

**Rejected.** Reading the whole index for its ignore files would add a pass to every such checkout.

**Cost.** None expected; not measured.

**Test.** `LargeReuseTest.ignoreFileWithinASummarizedRunStillApplies`, `LocalDataTest.keepIgnoredRemovesAnIgnoreFileThatIncludesItself`, and `ReusePropertyTest`, which compares the complete plan, the summary and the spare with one model.
