# leads-4, review_leads-3, review_leads-4, review_leads-14. A cache without the current policy serves anyway

**Found by.** Independent testers of leads and of review leads (models).

**How it showed.** A revoked token read, or a redacted blob was served, at a cache that started empty in an outage (leads-4), at a joined host whose token was rejected (review_leads-3), after damage to the `policy` file (review_leads-4), and after a write of it had failed (review_leads-14).

**Cause.** A missing policy counted as the empty one. A failed write counted as done. Only new requests saw a host's rejection.

**Fix.** A cache refuses until it has an intact record or a response from its upstream, and a rejected host until its next successful poll. The refusal is part of the rule for running requests, and fails the reads of mounts and drops their pages. The empty policy is recorded too. A failed write deletes the old record, and is repeated twice a second and at shutdown.

**Rejected.** The first version refused before a new cache had learned its history from a host, which `HistoryIdentityTest` caught. A second copy of the file: a full disk fails both. Trusting an absent file for compatibility: it cannot be told from a deleted one.

**Cost.** A cache of 0.7.0 that never had a policy must reach its upstream once after its upgrade. A disk that can neither write nor delete still keeps an old record.

**Test.** `PolicyLossTest`.
