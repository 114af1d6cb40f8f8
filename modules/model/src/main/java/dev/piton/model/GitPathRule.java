package dev.piton.model;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The names that Git rejects in a tree, because HFS+ or NTFS would resolve them to one of Git's own
 * files. This is the union of Git's {@code verify_path}, with {@code core.protectHFS} and {@code
 * core.protectNTFS}, and of the errors that {@code git fsck} reports for an entry's name and mode.
 *
 * <p>Only new writes are checked. {@link RepositoryPath} accepts these names, so that stored ones
 * can be read and deleted. Git ids depend on this rule, so a stricter one must be added beside it.
 */
public final class GitPathRule {
  /** The code points that HFS+ ignores when it compares names. */
  private static final Pattern HFS_IGNORED =
      Pattern.compile("[\\x{200c}-\\x{200f}\\x{202a}-\\x{202e}\\x{206a}-\\x{206f}\\x{feff}]");

  private static final Aliases GIT = Aliases.compile("git", "git~1", true);
  private static final Aliases MODULES =
      Aliases.compile("gitmodules", "gitmod~[1-4]" + listHashedNames("gi7eba"), false);
  private static final Aliases ATTRIBUTES =
      Aliases.compile("gitattributes", "gitatt~[1-4]" + listHashedNames("gi7d29"), false);

  /** Both patterns fold ASCII letters only, as Git does. */
  private record Aliases(Pattern hfs, Pattern ntfs) {
    /** NTFS splits at a backslash, drops trailing dots and spaces, and names streams with ":". */
    static Aliases compile(String name, String shortNames, boolean isDirectory) {
      return new Aliases(
          Pattern.compile("\\." + name, Pattern.CASE_INSENSITIVE),
          Pattern.compile(
              "(?:^|\\\\)(?:\\.%s|%s)[. ]*+(?:\\z|:%s)"
                  .formatted(name, shortNames, isDirectory ? "|\\\\" : ""),
              Pattern.CASE_INSENSITIVE));
    }

    boolean includes(String name) {
      return ntfs.matcher(name).find()
          || hfs.matcher(HFS_IGNORED.matcher(name).replaceAll("")).matches();
    }
  }

  private GitPathRule() {}

  /** Returns whether Git rejects a tree entry with {@code name} and {@code mode}. */
  public static boolean isRejectedName(String name, FileMode mode) {
    return findViolation(name, mode) != null;
  }

  /** Throws INVALID_REQUEST if Git rejects an entry with {@code mode} at {@code path}. */
  public static void checkPath(RepositoryPath path, FileMode mode) {
    List<String> names = path.getComponents();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      String violation = findViolation(name, index + 1 < names.size() ? FileMode.DIRECTORY : mode);
      if (violation != null) {
        throw PitonException.invalidRequest(
            "path=%s has the component %s, which Git rejects: %s"
                .formatted(
                    PitonException.quoteValue(path.toString()),
                    PitonException.quoteValue(name),
                    violation));
      }
    }
  }

  public static boolean isModulesName(String name) {
    return mayBeAlias(name) && MODULES.includes(name);
  }

  public static boolean isAttributesName(String name) {
    return mayBeAlias(name) && ATTRIBUTES.includes(name);
  }

  private static @Nullable String findViolation(String name, FileMode mode) {
    if (!mayBeAlias(name)) {
      return null;
    }
    if (GIT.includes(name)) {
      return "it names .git on some file systems";
    }
    if (mode == FileMode.FILE || mode == FileMode.EXECUTABLE) {
      return null;
    }
    if (MODULES.includes(name)) {
      return ".gitmodules cannot have mode=" + mode.getWireName();
    }
    return mode != FileMode.SYMLINK && ATTRIBUTES.includes(name)
        ? ".gitattributes cannot have mode=" + mode.getWireName()
        : null;
  }

  /** Keeps the patterns off the path of ordinary names. */
  private static boolean mayBeAlias(String name) {
    return name.startsWith(".")
        || HFS_IGNORED.matcher(name).lookingAt()
        || name.indexOf('~') >= 0
        || name.indexOf('\\') >= 0;
  }

  /** Returns alternatives for NTFS's fallback short names: a prefix, "~" and digits, 8 in all. */
  private static String listHashedNames(String prefix) {
    return IntStream.rangeClosed(0, prefix.length())
        .mapToObj(length -> "|%s~[1-9][0-9]{%d}".formatted(prefix.substring(0, length), 6 - length))
        .collect(Collectors.joining());
  }
}
