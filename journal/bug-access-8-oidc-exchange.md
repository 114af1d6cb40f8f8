# access-8, access-9, access-10, access-20, assumptions-9, public_reports-9, public_reports-10, public_reports-11. The OIDC exchange chooses the wrong rule, key or time

**Found by.** Independent testers of access, of assumptions and of public reports (models).

**How it showed.** A narrow rule with old keys yielded to a wider one (access-8). One unparsable key kept a withdrawn key trusted (access-9), or failed all exchanges (public_reports-9). A token of the revocation's second, or without `iat`, escaped it (access-10). ES512 and replaced keys were refused (assumptions-9, public_reports-10, public_reports-11). Forged tokens used up a host's limit (access-20).

**Cause.** The verifier tried rules until one's keys fitted, parsed a key set whole, downloaded only for an unknown key id, and rounded the issue time up.

**Fix.** The claims choose the rule. Each key is parsed alone, and downloaded keys last at most a day. A failed signature waits for the next download. The issue time is rounded down, and `revoke --subject` returns only in the next second, so that later tokens work. Every node checks the signature before the rate limit, a host with keys that it copies from its upstream; tokens that fail have a limit of their own.

**Rejected.** A 503 for an unknown key: forged tokens would lower the region cache's rank at its hosts.

**Cost.** A refusal by discovered keys takes up to 5 s. Until a node has an issuer's current keys, its valid tokens share the limit of forged ones.

**Test.** `OidcVerifierTest`, `TokenExchangeTest`; forged tokens of an issuer with discovered keys were checked with a script.
