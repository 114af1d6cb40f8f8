# access-11, adoption-3, access-14, adoption-8, operator-3. A restore undoes changes of the policy

**Found by.** Independent testers of access, of adoption and of the operator's tools (models).

**How it showed.** A backup revived a removed trust rule (access-11). The saved redactions failed on an absent blob, which a later import then exposed (adoption-3). An old redaction at the restored tip blocked new ones (access-14). A mistyped path redacted the empty file (adoption-8). Restored stores encoded one policy differently (operator-3).

**Cause.** A backup has the policy of its time. A redaction needed its blob, and scanned for all earlier ones. Sets were encoded in each JVM's order.

**Fix.** A restore from a backup moves the rules to a list that gives no token, until `trust confirm`. An absent blob can be redacted, with a warning, and a large one can then not be uploaded. The scan covers only new blobs, and the empty blob is refused. The encoding is sorted.

**Rejected.** A flag on each rule: caches of 0.7.0 would ignore it.

**Cost.** One more step in a restore, which every store must run with the same release.

**Test.** `PolicyLossTest`, `PolicyTest`, `RedactionTest`, `PolicyEncodingTest`.
