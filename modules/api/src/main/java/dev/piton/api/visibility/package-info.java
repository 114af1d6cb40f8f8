/**
 * Scheduled visibility: the protocol that lets a region cache serve reads of main under a leader of
 * release 0.2.0. The leader gives each batch a visibility time on its own clock, and caches keep
 * bounds on that clock. The state machines here do no I/O and read an injected clock.
 * docs/local-reads.md describes the upgrade.
 */
package dev.piton.api.visibility;
