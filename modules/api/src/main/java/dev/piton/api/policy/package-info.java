/** The replicated access policy: revocations, rules for the exchange of tokens, and redactions. */
package dev.piton.api.policy;
