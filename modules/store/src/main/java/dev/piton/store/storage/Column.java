package dev.piton.store.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The column families. docs/storage.md specifies their keys and values. */
enum Column {
  /** The format version, the applied index, the tip and the sequence table. */
  MAIN("default"),
  OBJECTS("objects"),
  HISTORY("history"),
  /** Records that are only read by exact key, and are mostly absent. */
  LOOKUPS("lookups"),
  DRAFTS("drafts"),
  /** Derived and not replicated, so it may be dropped. */
  BLAME("blame"),
  /** Derived and not replicated, like {@link #BLAME}. */
  REFERENCES("references");

  private final String familyName;

  Column(String familyName) {
    this.familyName = familyName;
  }

  byte[] getFamilyName() {
    return familyName.getBytes(UTF_8);
  }
}
