/** Certificates, TLS contexts, and the signing and verification of access tokens. */
package dev.piton.security;
