/**
 * Connects a store to the replicated log: its commands and state machine, confirmed reads of main,
 * and forwarding to the leader.
 */
package dev.piton.store.replication;
