# review_leads-7, R67. Trust rules or old ids fill the policy

**Found by.** An independent tester of review leads (a model).

**How it showed.** With 290 rules of eight keys, `revoke` and `redact` failed.

**Cause.** All parts shared 1 MiB, and each rule had its own copy of the issuer's keys.

**Fix.** Token ids, subjects, rules and redactions have 1 MiB each, checked only when that part grows. Rules that do not fit otherwise refer to an earlier rule's key set.

**Rejected.** Pruning ids needs their expiry, which `revoke --token-id` is not given. The limit of 30,000 ids (R67) therefore remains, but no longer blocks `--subject` or `redact`.

**Cost.** A policy can reach 4 MiB. A cache of 0.7.0 verifies no token by a rule with a reference.

**Test.** `PolicyEncodingTest`.
