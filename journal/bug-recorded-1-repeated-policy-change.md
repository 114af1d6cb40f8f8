# recorded-1, review_leads-5. A delayed change of the policy undoes a later one

**Found by.** Independent testers of recorded histories and of review leads (models).

**How it showed.** A paused cache, once resumed, added a removed trust rule again, lifted a redaction and revoked a new token (recorded-1). Replacing a rule's key set ended none of its tokens (review_leads-5).

**Cause.** A request had neither an id nor a base. A rule kept its version whenever only its keys differed.

**Fix.** The method `policy.change` carries a random id and the version that the command read. The policy keeps its last 256 changes, so the leader ignores a repeated request, and refuses one whose target has changed since. The removal of an absent rule is recorded too. A rule keeps its version only if it loses no key.

**Rejected.** A field appended to the old methods would be dropped by a cache of 0.7.0, which encodes them again. A plain compare-and-swap cannot tell a command's own success from another's, and makes unrelated commands contend.

**Cost.** One more round trip for each command, and up to 6 KiB in the policy. Commands of 0.7.0, and stores below cluster version 8, keep the old behavior.

**Test.** `PolicyChangeTest`.
