/** Verifies the OIDC tokens of CI systems and platforms against the trust rules. */
package dev.piton.security.oidc;
