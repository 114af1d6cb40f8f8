/** Keeps the policy of a cache current, and lets hosts join. */
package dev.piton.server.access;
