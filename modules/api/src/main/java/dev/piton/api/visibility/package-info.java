/**
 * Scheduled visibility: the protocol that lets a region cache serve reads of main. The leader gives
 * each batch a visibility time on its own clock, and caches keep bounds on that clock. The state
 * machines here do no I/O and read an injected clock. docs/local-reads.md gives the rules and their
 * assumptions.
 */
package dev.piton.api.visibility;
