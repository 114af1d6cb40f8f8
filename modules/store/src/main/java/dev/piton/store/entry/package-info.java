/**
 * The entries of the Raft log: one class for each type or family, with its encoding and its effect.
 * {@link dev.piton.store.entry.EntryTypes} lists them, and docs/storage.md specifies them.
 */
package dev.piton.store.entry;
