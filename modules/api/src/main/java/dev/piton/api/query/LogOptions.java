package dev.piton.api.query;

/**
 * What a log adds to its changesets.
 *
 * @param followsRenames continues at a file's recorded source, as blame does; needs exactly one
 *     path
 * @param includesFiles lists each changeset's files among the selected paths
 */
public record LogOptions(boolean followsRenames, boolean includesFiles) {
  public static final LogOptions NONE = new LogOptions(false, false);
}
