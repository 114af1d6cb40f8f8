/**
 * Immutable packs of objects, sorted by path and compressed in frames, with their index.
 * docs/formats.md specifies the files. {@link dev.piton.pack.PackSetWriter} writes them and {@link
 * dev.piton.pack.PackSet} reads them.
 *
 * <p>Damaged bytes throw {@link dev.piton.model.CorruptDataException}, and never pass for an absent
 * object. A failed read throws {@link java.io.IOException}.
 */
package dev.piton.pack;
