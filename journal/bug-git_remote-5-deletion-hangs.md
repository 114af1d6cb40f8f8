# git_remote-5, adoption-5. `git push --delete` through a host's socket hangs

**Found by.** Independent testers of the Git remote and of adoption (models).

**How it showed.** The push was still waiting after 10 minutes.

**Cause.** The helper read to the end of its input. Git closes that only after a pack, and a push of deletions has none.

**Fix.** The helper reads the commands through their flush packet, and a pack only if one of them has a nonzero new id. The node then refuses the deletion, as over HTTP.

**Cost.** None.

**Test.** `ChangedRefsTest.deletionThroughTheSocketIsRefused`.
