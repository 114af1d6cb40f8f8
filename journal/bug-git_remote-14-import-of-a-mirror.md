# git_remote-14, git_remote-15, leads-13. An import refuses a branch that it should accept

**Found by.** Independent testers of Git and of earlier leads (models).

**How it showed.** The import of a mirror exited 1, and carried no tags, after an upgrade or a restore that lost nothing. One commit that was picked from a draft stopped every import.

**Cause.** Any trailer of a stored changeset was a refusal.

**Fix.** Only a changeset of main counts. If all new commits mirror main, the import compares the tip and goes on to the refs. It still stops if the branch has other new commits.

**Cost.** A job that still imports after the switch no longer fails. A tag at an exported commit is counted, not carried.

**Test.** `ImportedHistoryTest`, `MirrorTest`.
