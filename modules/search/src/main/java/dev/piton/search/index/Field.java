package dev.piton.search.index;

/** What a signature describes. */
enum Field {
  /** The text of a blob. */
  CONTENT(0.5),
  /** The names in one tree, each between slashes. They are few, and lookups are short. */
  NAMES(0.25);

  /**
   * The greatest fraction of set bits in a signature. Less gives fewer candidates and a larger
   * index.
   */
  final double maxDensity;

  Field(double maxDensity) {
    this.maxDensity = maxDensity;
  }
}
