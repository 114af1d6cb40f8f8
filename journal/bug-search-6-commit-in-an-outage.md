# search-6, leads-7. In a pause of the stores, `git:COMMIT` names a changeset off main

**Found by.** Independent testers of search and of leads (models).

**How it showed.** A commit was imported for a tag, cloned through a host, and later imported on main. During a pause of 4 s the host resolved it to the tag's changeset, and a land from that checkout failed.

**Cause.** `CachedGitIndex` took a lookup that timed out after 3 s for "main lacks it".

**Fix.** The lookup has the deadline of its request, and its failure is a 503.

**Rejected.** Giving both imports one identity: a changeset on main has a sequence, which is part of its id.

**Cost.** In an outage, `git:COMMIT` no longer resolves for a commit that a cache knows only off main. Its changeset id and its tag still do, and so does a Git fetch by id.

**Test.** `ChangedRefsTest.outageDoesNotChangeTheChangesetOfACommit`. `CachedGitIndexTest` asserted the fallback; it now asserts the 503, and that the cache still holds the commit.
