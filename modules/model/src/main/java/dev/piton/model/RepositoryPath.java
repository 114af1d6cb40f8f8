package dev.piton.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A path from the repository root: UTF-8, compared by bytes, never normalized. The order is that of
 * a depth-first walk, so a path is directly followed by its descendants. Immutable.
 */
public final class RepositoryPath implements Comparable<RepositoryPath> {
  public static final RepositoryPath ROOT = new RepositoryPath("");

  private final String text;

  private RepositoryPath(String text) {
    this.text = text;
  }

  /**
   * Parses the exact form, in which the empty string is the root. Throws INVALID_REQUEST or
   * TOO_LARGE.
   */
  public static RepositoryPath of(String text) {
    if (text.isEmpty()) {
      return ROOT;
    }
    Limits.checkLimit("path length_bytes", Utf8.countBytes("path", text), Limits.MAX_PATH_BYTES);
    for (String name : text.split("/", -1)) {
      checkName(name, text);
    }
    return new RepositoryPath(text);
  }

  /** Parses a path that selects files: also accepts ".", a leading "./" and a trailing "/". */
  public static RepositoryPath parseSelector(String text) {
    String relative = text.equals(".") ? "" : text.startsWith("./") ? text.substring(2) : text;
    return of(
        relative.length() > 1 && relative.endsWith("/")
            ? relative.substring(0, relative.length() - 1)
            : relative);
  }

  /** Throws INVALID_REQUEST or TOO_LARGE unless {@code name} is a legal path component. */
  public static void checkName(String name) {
    checkName(name, name);
  }

  /** Returns whether {@code name} is empty, ".", "..", ".git" or ".piton". */
  public static boolean isReservedName(String name) {
    return name.isEmpty()
        || (name.charAt(0) == '.'
            && (name.equals(".")
                || name.equals("..")
                || name.equals(".git")
                || name.equals(".piton")));
  }

  private static void checkName(String name, String path) {
    if (isReservedName(name) || name.indexOf('/') >= 0 || name.indexOf('\0') >= 0) {
      throw PitonException.invalidRequest(
          "path="
              + PitonException.quoteValue(path)
              + " has the illegal component "
              + PitonException.quoteValue(name));
    }
    Limits.checkLimit("name length_bytes", Utf8.countBytes("name", name), Limits.MAX_NAME_BYTES);
  }

  public boolean isRoot() {
    return text.isEmpty();
  }

  /** Returns the child {@code name}. */
  public RepositoryPath resolve(String name) {
    checkName(name);
    String child = isRoot() ? name : text + '/' + name;
    // A UTF-16 unit takes at most 3 bytes, so a short path needs no count.
    if (3 * child.length() > Limits.MAX_PATH_BYTES) {
      Limits.checkLimit("path length_bytes", Utf8.countBytes("path", child), Limits.MAX_PATH_BYTES);
    }
    return new RepositoryPath(child);
  }

  /** Returns {@code relative} below this path. */
  public RepositoryPath resolve(RepositoryPath relative) {
    return isRoot() ? relative : relative.isRoot() ? this : of(text + '/' + relative.text);
  }

  /** Returns the containing directory; the root is its own parent. */
  public RepositoryPath getParent() {
    int separatorIndex = text.lastIndexOf('/');
    return separatorIndex < 0 ? ROOT : new RepositoryPath(text.substring(0, separatorIndex));
  }

  /** Drops {@code prefixLength} characters, which must end with a separator or be none. */
  RepositoryPath removePrefix(int prefixLength) {
    return prefixLength == 0 ? this : new RepositoryPath(text.substring(prefixLength));
  }

  public String getName() {
    return text.substring(text.lastIndexOf('/') + 1);
  }

  public List<String> getComponents() {
    return isRoot() ? List.of() : List.of(text.split("/", -1));
  }

  /** Returns the component directly below {@code ancestor}, which must be a proper ancestor. */
  public String getComponentBelow(RepositoryPath ancestor) {
    int start = ancestor.isRoot() ? 0 : ancestor.text.length() + 1;
    int end = text.indexOf('/', start);
    return text.substring(start, end < 0 ? text.length() : end);
  }

  /** Returns whether this path is {@code ancestor} or lies under it. */
  public boolean isWithin(RepositoryPath ancestor) {
    int length = ancestor.text.length();
    return length == 0
        || (text.startsWith(ancestor.text)
            && (text.length() == length || text.charAt(length) == '/'));
  }

  /** Returns whether this path lies under {@code ancestor} and is not equal to it. */
  public boolean isBelow(RepositoryPath ancestor) {
    return text.length() > ancestor.text.length() && isWithin(ancestor);
  }

  /** Returns whether {@code directory} holds this path directly. */
  public boolean isChildOf(RepositoryPath directory) {
    return isBelow(directory) && text.indexOf('/', directory.text.length() + 1) < 0;
  }

  public byte[] toBytes() {
    return text.getBytes(UTF_8);
  }

  @Override
  public int compareTo(RepositoryPath other) {
    return Utf8.compare(text, other.text);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RepositoryPath path && text.equals(path.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  @Override
  public String toString() {
    return text;
  }
}
