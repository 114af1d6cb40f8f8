# consensus-3. A store that restarts after a failed handover never passes the gate

**Found by.** An independent tester of consensus (a model).

**How it showed.** Of five stores, one was down, and another restarted with a term that only it had stored. It stayed `RECOVERING`.

**Cause.** The gate needs a leader of the highest term, the replica's own included. A probing replica answers no Raft message, so the leader never learned of that term.

**Fix.** The leader already probes each voter every 2 s. If a recovering voter reports a higher term, it adopts that term and steps down, as for any Raft message.
The gate's rule is unchanged, and so are the models in `spec/`.

**Rejected.** Ignoring the replica's own term in the gate. The models check the rule as it is, and a step-down is always safe.

**Cost.** One election, which the store's return would have caused anyway.

**Test.** `LinkFaultsClusterTest.restartedCandidatePassesTheGateWhileAnotherVoterIsDown`.
