package dev.piton.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.GitMapping;
import dev.piton.model.git.GitNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;

/**
 * A path as an export spells it, C-quoted in ASCII. Each name is that of {@link GitMapping}, except
 * that a hashed name which an import recorded is reversed.
 */
final class ExportedPath {
  private static final String PREFIX = GitMapping.SUBSTITUTE_PREFIX;

  /** Each char is one byte of a Git name. */
  private final List<String> names;

  /** The indexes in {@code names} of the hashed names that no import recorded. */
  private final BitSet unknownHashes = new BitSet();

  ExportedPath(RepositoryPath path, LongNames longNames) throws IOException {

    this.names = new ArrayList<>();
    List<String> components = path.getComponents();
    for (String name : components) {
      Optional<byte[]> longName = Optional.empty();
      if (GitNames.isHashedName(name)) {
        longName =
            longNames.findGitName(
                RepositoryPath.of(String.join("/", components.subList(0, names.size() + 1))));
        unknownHashes.set(names.size(), longName.isEmpty());
      }
      names.add(new String(longName.orElseGet(() -> GitNames.unescapeName(name)), ISO_8859_1));
    }
  }

  /** Returns the path whose substitute an import reads as {@code path}, or {@code path} if none. */
  static RepositoryPath findOriginal(RepositoryPath path, Map<String, byte[]> longNames) {
    if (!path.toString().contains("%")) {
      return path;
    }
    List<String> originalNames = new ArrayList<>();
    for (String component : path.getComponents()) {
      String name =
          new String(
              longNames.getOrDefault(component, GitNames.unescapeName(component)), ISO_8859_1);
      String original = removePrefix(name);
      if (original.equals(name)) {
        originalNames.add(component);
      } else if (!GitMapping.formatSubstitute(original).equals(name)) {
        return path;
      } else if (GitNames.isHashedName(original)) {
        originalNames.add(original);
      } else if (GitMapping.needsSubstitute(original, FileMode.DIRECTORY)) {
        originalNames.add(GitNames.escapeName(original.getBytes(ISO_8859_1)));
      } else {
        return path;
      }
    }
    return RepositoryPath.of(String.join("/", originalNames));
  }

  String formatPath(FileMode mode) {
    return joinNames(substituteNames(mode));
  }

  boolean isRenamed(FileMode mode) {
    return !substituteNames(mode).equals(names);
  }

  /**
   * Returns every spelling under which a parent commit may hold this path: as a file, as any other
   * entry, and as it was imported. An ordinary path has one.
   */
  Set<String> listSpellings() {
    return new LinkedHashSet<>(
        List.of(formatPath(FileMode.FILE), formatPath(FileMode.DIRECTORY), joinNames(names)));
  }

  /**
   * As {@link #listSpellings}, for release 0.2.0, which left an imported prefixed name in place.
   */
  Set<String> listLegacySpellings() {
    List<String> prefixedNames =
        names.stream()
            .map(name -> name.startsWith(PREFIX) ? GitMapping.formatSubstitute(name) : name)
            .toList();
    return new LinkedHashSet<>(
        List.of(
            formatPath(FileMode.FILE), formatPath(FileMode.DIRECTORY), joinNames(prefixedNames)));
  }

  /**
   * Returns the other paths that may share a spelling with this one. An imported commit has each
   * name unchanged, also one that an export gives to another path. An ordinary path has none.
   */
  Set<RepositoryPath> listAliases() {
    Set<RepositoryPath> aliases = new LinkedHashSet<>();
    List<String> originalNames = names.stream().map(ExportedPath::removePrefix).toList();
    for (List<String> alias :
        List.of(
            substituteNames(FileMode.FILE), substituteNames(FileMode.DIRECTORY), originalNames)) {
      if (!alias.equals(names) || !unknownHashes.isEmpty()) {
        try {
          RepositoryPath aliasPath = RepositoryPath.ROOT;
          for (String name : alias) {
            aliasPath = aliasPath.resolve(GitNames.escapeName(name.getBytes(ISO_8859_1)));
          }
          aliases.add(aliasPath);
        } catch (PitonException _) {
          // Main cannot have an illegal path.
        }
      }
    }
    return aliases;
  }

  private List<String> substituteNames(FileMode mode) {
    List<String> substitutes = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      FileMode nameMode = index + 1 < names.size() ? FileMode.DIRECTORY : mode;
      substitutes.add(
          unknownHashes.get(index) || GitMapping.needsSubstitute(name, nameMode)
              ? GitMapping.formatSubstitute(name)
              : name);
    }
    return substitutes;
  }

  private static String removePrefix(String name) {
    return name.startsWith(PREFIX)
        ? name.substring(PREFIX.length()).replace("%5C", "\\").replace("%25", "%")
        : name;
  }

  private static String joinNames(List<String> names) {
    StringJoiner path = new StringJoiner("/", "\"", "\"");
    names.forEach(name -> path.add(quoteName(name)));
    return path.toString();
  }

  private static String quoteName(String name) {
    StringBuilder quotedName = new StringBuilder();
    for (int index = 0; index < name.length(); index++) {
      char value = name.charAt(index);
      if (value < ' ' || value == '"' || value == '\\' || value >= 0x7f) {
        quotedName.append("\\%03o".formatted((int) value));
      } else {
        quotedName.append(value);
      }
    }
    return quotedName.toString();
  }
}
