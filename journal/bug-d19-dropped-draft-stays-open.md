# D19. A draft that its author resolved away stays open, and lands later

**Found by** an independent tester of the clients (a model).

**How it showed.** The author resolved a conflict to main's version. The draft stayed open, and once main restored the line, a queue landed
the discarded edit.

**Cause.** A rebase published nothing for a draft that it dropped as empty.

**Fix.** The publication names the dropped sources, also if no draft remains. It supersedes each, and its change's open draft if that has an
earlier base. Superseding the open draft in every case was rejected: a late attempt would close a newer rebase.

**Cost.** The 400 of a rebase that leaves no draft now closes the source, and its message says so. The source can still be rebased.

**Tests.** `ChangeLifecycleTest`: `rebaseSupersedesDroppedDrafts`.
