package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.Utf8;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The name of a tag or a release branch. Names sort as Git lists them. */
public record RefName(Kind kind, String name) implements Comparable<RefName> {
  /** Leaves room for Git's suffix {@code .lock} in a file name. */
  private static final int MAX_NAME_BYTES = 250;

  /** The rules of git-check-ref-format(1), and those that Git adds for new tags and branches. */
  private static final Pattern INVALID_NAME =
      Pattern.compile(
          "[\\p{Cc} ~^:?*\\[\\\\]|\\.\\.|@\\{|//|^[/-]|(?:^|/)\\.|\\.lock(?:/|\\z)|[/.]\\z|^(?:@|HEAD)?\\z");

  /** Git resolves a short name X by trying refs/X, refs/tags/X, refs/heads/X and refs/remotes/X. */
  private static final Pattern SHADOWING_NAME =
      Pattern.compile("(?s)(?:refs|heads|tags|remotes|origin|HEAD)/.*|main|origin");

  /** The order is that of the prefixes in Git. */
  public enum Kind {
    BRANCH("refs/heads/"),
    TAG("refs/tags/");

    private final String gitPrefix;

    Kind(String gitPrefix) {
      this.gitPrefix = gitPrefix;
    }

    public String getGitPrefix() {
      return gitPrefix;
    }

    public String getWireName() {
      return name().toLowerCase(Locale.ROOT);
    }

    public static Kind parse(String text) {
      return Stream.of(values())
          .filter(kind -> kind.getWireName().equals(text))
          .findFirst()
          .orElseThrow(() ->
              PitonException.invalidRequest(
                  "kind=" + PitonException.quoteValue(text) + " is not tag or branch"));
    }
  }

  public RefName {
    Limits.checkLimit("name length_bytes", Utf8.countBytes("name", name), MAX_NAME_BYTES);
    if (INVALID_NAME.matcher(name).find()) {
      throw PitonException.invalidRequest(
          "%s=%s is not a name that git check-ref-format accepts"
              .formatted(kind.getWireName(), PitonException.quoteValue(name)));
    }
    if (kind == Kind.BRANCH && collidesWithMain(name)) {
      throw PitonException.invalidRequest(
          "branch=" + PitonException.quoteValue(name) + " collides with main");
    }
  }

  public static RefName ofBranch(String name) {
    return new RefName(Kind.BRANCH, name);
  }

  public static RefName ofTag(String name) {
    return new RefName(Kind.TAG, name);
  }

  /** Returns the branch that a user named, or null for main. */
  public static @Nullable String parseBranch(String text) {
    return text.equals("main") ? null : ofBranch(text).name;
  }

  /** Returns null unless {@code gitName} starts with {@code refs/heads/} or {@code refs/tags/}. */
  public static @Nullable RefName parseGitName(String gitName) {
    return Stream.of(Kind.values())
        .filter(kind -> gitName.startsWith(kind.gitPrefix))
        .map(kind -> new RefName(kind, gitName.substring(kind.gitPrefix.length())))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether Git could resolve this name in place of another ref, or could not store it
   * beside {@code origin/HEAD}. Such a ref cannot be created, and Git does not see an existing one.
   */
  public boolean isReserved() {
    return SHADOWING_NAME.matcher(name).matches();
  }

  /** Throws if this name is reserved, or if {@code isExisting} finds it in the other kind. */
  public void checkUnambiguous(Predicate<RefName> isExisting) {
    if (isReserved()) {
      throw PitonException.invalidRequest(
          describe()
              + " is reserved, since Git could take it for another ref: avoid main, origin, and the"
              + " prefixes refs/, heads/, tags/, remotes/, origin/ and HEAD/");
    }
    RefName other = findCounterpart();
    if (other != null && isExisting.test(other)) {
      throw new PitonException(
          ErrorCode.CONFLICT, "Git cannot tell %s from %s".formatted(describe(), other.describe()));
    }
  }

  /** Returns the ref of the other kind with this name, or null if there can be none. */
  private @Nullable RefName findCounterpart() {
    return kind == Kind.BRANCH ? ofTag(name) : collidesWithMain(name) ? null : ofBranch(name);
  }

  private static boolean collidesWithMain(String branch) {
    return branch.equals("main") || branch.startsWith("main/");
  }

  public String toGitName() {
    return kind.gitPrefix + name;
  }

  /** Returns the form for a message, such as {@code tag="v1"}. */
  public String describe() {
    return kind.getWireName() + "=" + PitonException.quoteValue(name);
  }

  @Override
  public int compareTo(RefName other) {
    return kind != other.kind ? kind.compareTo(other.kind) : Utf8.compare(name, other.name);
  }

  public void writeTo(Encoder encoder) {
    encoder.writeBoolean(kind == Kind.TAG).writeString(name);
  }

  public static RefName readFrom(Decoder decoder) {
    return new RefName(decoder.readBoolean() ? Kind.TAG : Kind.BRANCH, decoder.readString());
  }

  /** Describes the target of a draft or a land: {@code branch}, or main for null. */
  public static String describeTarget(@Nullable String branch) {
    return branch == null ? "main" : ofBranch(branch).describe();
  }
}
