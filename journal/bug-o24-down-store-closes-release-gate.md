# O24. A store that is down brings back the draft rules of 0.2.0

**Found by** an independent tester of upgrades and restores (a model).

**Symptom.** Five stores of one release had no draft yet. One was down, and the leader had restarted. The rebase of a landed change stayed open,
and an abandon was a 503.

**Cause.** Only the first entry of the later types recorded the upgrade. Until then the leader relied on the releases that voters had reported
to its own process, and took a silent voter for an old one.

**Fix.** A history id proves that every voter is upgraded. In an older history, the leader records the upgrade at once, with an empty entry of type `0d`,
which 0.3.0 and 0.4.0 know. A voter that no leader has ever seen upgraded still counts as old, since it may be.

**Cost.** One log entry in an upgraded cluster that has had no draft.

**Test.** `ChangeLifecycleTest.voterThatIsDownBeforeTheFirstDraftKeepsTheRulesInForce`.
