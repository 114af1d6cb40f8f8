/**
 * The copy of a history in a bucket: its committed log entries, and checkpoints. {@link
 * dev.piton.store.archive.Archiver} writes it and {@link dev.piton.store.archive.BucketRestore}
 * reads it. Neither knows the types of entries or the columns. docs/formats.md has the layout.
 *
 * <p>Every key states a fact about committed state, so the late write of a deposed leader is
 * harmless.
 */
package dev.piton.store.archive;
