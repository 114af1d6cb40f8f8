package dev.piton.git;

/** Something in a Git repository that an import does not carry into Piton. */
public enum Omission {
  TAGS("tags that have moved, name no commit, are too far from main, or have an invalid name"),
  TAG_ANNOTATIONS("annotations of tags that follow a land (the tag is imported)"),
  BRANCHES("other branches (--release-branch imports one)"),
  NOTES_REFS("notes refs"),
  MERGES("side histories of merges (only Git clients get them)"),
  SIGNATURES("commit signatures (only Git clients get them)"),
  LFS_POINTERS("contents of Git LFS files (the pointer is imported)"),
  SUBMODULES("contents of submodules (the commit id is imported)"),
  ATTRIBUTE_FILES(".gitattributes files whose eol, text, filter or export rules are not applied"),
  ESCAPED_PATHS("paths whose original name is illegal (an escaped name is imported)"),
  EMPTY_DIRECTORIES("empty directories"),
  MALFORMED_ENTRIES("legacy modes and repeated entries of trees (a regular entry is imported)"),
  COMMIT_HEADERS("commits with an unknown header, or with a malformed author or committer"),
  LANDS_OF_DRAFTS("lands of drafts that were still open (each draft is closed instead)"),
  ORIGINAL_COMMITS("commits that Git clients cannot fetch until a complete clone is imported");

  private final String description;

  Omission(String description) {
    this.description = description;
  }

  /** Returns what is counted, in the plural. */
  public String getDescription() {
    return description;
  }
}
