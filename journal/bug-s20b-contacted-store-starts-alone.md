# S20b. A store that its peers had contacted still starts alone

**Found by** an independent tester of the fixes (a model).

**How it showed.** An empty store that was configured alone forked main, when its peers paused just after they had contacted it.

**Cause.** Its gate probed the stores that it had learned of, but did not require their responses.

**Fix.** Before it leads alone, it awaits each store that has contacted this process. With an empty log it awaits every store that it has
ever learned of, so a restart changes nothing.

**Cost.** If such a peer is gone for good, the store needs a restart, or a new data directory if it is empty.

**Test.** `MembershipTest.storeThatIsConfiguredAloneAwaitsPeersThatContactedIt`.
