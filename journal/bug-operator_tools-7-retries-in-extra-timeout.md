# operator_tools-7. Without a leader, `store list` hangs for 128 s

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** Through a host, the command exited with code 4 after 128 s.

**Cause.** A long call's two extra minutes also covered new attempts after each 503, and a listing counted as a long call.

**Fix.** After the ordinary timeout, a call goes only to nodes that it has not tried. A listing has no extra time.

**Cost.** A long call that fails late is not repeated on the same node.

**Test.** `AttemptPlannerTest.extraTimeoutCoversNoFurtherAttemptsAfterRejections`.
