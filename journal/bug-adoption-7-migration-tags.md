# adoption-7. The migration as typed drops the tags of release branches

**Found by.** An independent tester of adoption (a model).

**How it showed.** 53 of the 235 tags of a real repository were missing after exit code 0.

**Cause.** The guide fetched only main, which brings only the tags that main reaches. The import can count only what its clone has.

**Fix.** Step 1 fetches every tag. The refspec is forced, so that a moved tag reaches the import, which counts it, instead of failing the fetch. The guide says how to add a release branch.

**Cost.** None.

**Test.** `GitMigrationGuideTest` runs the guide with a tag off main.
