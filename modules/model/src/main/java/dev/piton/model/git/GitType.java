package dev.piton.model.git;

import dev.piton.model.Decoder;

/** The types of Git object, in the order of their codes in a pack. */
public enum GitType {
  COMMIT(1, "commit"),
  TREE(2, "tree"),
  BLOB(3, "blob"),
  TAG(4, "tag");

  private final int code;
  private final String name;

  GitType(int code, String name) {
    this.code = code;
    this.name = name;
  }

  public int getCode() {
    return code;
  }

  public String getName() {
    return name;
  }

  public static GitType fromCode(int code) {
    Decoder.check(code >= COMMIT.code && code <= TAG.code, "a Git object's type is unknown");
    return values()[code - 1];
  }
}
