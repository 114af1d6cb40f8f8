# access-5, access-22, review_leads-8. Running requests escape the rule for new ones

**Found by.** Independent testers of access and of review leads (models).

**How it showed.** A land and a download completed after their signing key was revoked (access-5), and a download during a drain after its token was (access-22). A cherry-pick returned 401 although its draft was open (review_leads-8).

**Cause.** Running requests and the leader consulted only the policy, from the node's main loop, which ends at a drain. A list of paths said which routes write.

**Fix.** `Authenticator.checkCredentials` applies the rule for a new request: before a response begins, after each wait, and from `AccessSweeper`'s own thread. The leader repeats it through `PolicyFence` as it orders a write. A request counts as a write once its endpoint asks for the writer.

**Rejected.** A listener of the policy sees neither keys nor time.

**Cost.** A download or a write now ends when its token expires. One more lookup in the token cache for each response and two for each land; not measured.

**Test.** `RunningRequestTest`, `PolicyTest`.
