package dev.piton.api.query;

import dev.piton.model.PitonException;

/**
 * @param findsRenames whether a deleted and an added file may be one rename
 * @param contextLineCount the unchanged lines around each edit
 */
public record PatchOptions(boolean findsRenames, int contextLineCount) {
  public static final int DEFAULT_CONTEXT_LINE_COUNT = 3;

  public PatchOptions {
    if (contextLineCount < 0) {
      throw PitonException.invalidRequest("context=" + contextLineCount + " is less than 0");
    }
  }
}
