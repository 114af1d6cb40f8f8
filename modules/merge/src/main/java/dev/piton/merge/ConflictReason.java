package dev.piton.merge;

import java.util.Locale;

/** Why a path does not merge. */
public enum ConflictReason {
  CONTENT,
  BINARY,
  ADD_ADD,
  MODIFY_DELETE,
  MODE,
  RENAME_RENAME,
  RENAME_DELETE,
  FILE_DIRECTORY,
  DIRECTORY_RENAME;

  String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
