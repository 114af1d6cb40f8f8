/** A replica's Raft state on disk: its term, segmented log and snapshots. */
package dev.piton.consensus.storage;
