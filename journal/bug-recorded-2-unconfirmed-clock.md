# recorded-2, recorded-3, leads-3. A store takes its own clock for the majority's

**Found by.** Independent testers of recorded histories and of leads (models).

**How it showed.** With one store down and one wrong clock, `revoke --subject` revoked nothing (recorded-2), an expired token read (recorded-3), and an exchanged token lasted 30 days (leads-3).

**Cause.** Without a majority's time, each used the local clock.

**Fix.** A store's upper bound is then the latest of the known clocks. No node exchanges a token while its bounds differ. `RevocationTime` needs the command's clock to confirm a store's.

**Rejected.** Letting the stopped store's old sample break the tie: after a pause of the machine, it agrees with the wrong local clock.

**Cost.** With one store down and one clock ahead, both remaining stores return 503 for tokens that have expired by that clock. A store that restarts and reaches no peer still has only its own clock.

**Test.** `PolicyChangeTest`, `ClockSkewTest`.
