package dev.piton.workspace.gitconfig;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.query.glob.GitPattern;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings that Git would apply to a repository at a workspace's root, for the caller's
 * environment. The files are read at the first use. Not thread-safe.
 */
public final class GitSettings {
  private static final int MAX_INCLUDE_DEPTH = 10;
  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final String REMOTE_CONDITION = "hasconfig:remote.*.url:";
  private static final Set<String> FALSE_VALUES = Set.of("", "0", "false", "no", "off");

  /** An item of GIT_CONFIG_PARAMETERS, which {@code git -c} passes to aliases and hooks. */
  private static final Pattern PARAMETER = Pattern.compile("'([^'=]+)(?:'='|=)([^']*)'");

  private final Path root;
  private final Map<String, String> environment;
  private final Map<String, String> values = new HashMap<>();
  private final Set<String> remoteUrls = new HashSet<>();
  private boolean hasRemoteCondition;
  private boolean isLoaded;

  /** {@code root} is absolute. */
  public GitSettings(Path root, Map<String, String> environment) {
    this.root = root;
    this.environment = environment;
  }

  /** Returns the ignore files that yield to every {@code .gitignore}, the weakest first. */
  public List<byte[]> readIgnoreFiles() {
    return List.of(
        readUserFile("core.excludesfile", "ignore"), readFile(root.resolve(".git/info/exclude")));
  }

  /** Returns the attribute files that yield to every {@code .gitattributes}, the weakest first. */
  public List<byte[]> readDefaultAttributes() {
    return List.of(
        isVariableSet("GIT_ATTR_NOSYSTEM") ? new byte[0] : readFile(Path.of("/etc/gitattributes")),
        readUserFile("core.attributesfile", "attributes"));
  }

  /** Returns the attribute file that overrides every other. */
  public byte[] readOverridingAttributes() {
    return readFile(root.resolve(".git/info/attributes"));
  }

  /** Returns whether {@code core.autocrlf} is true or "input". */
  public boolean convertsLineEndings() {
    return isTrue(findValue("core.autocrlf"));
  }

  public boolean ignoresCase() {
    return isTrue(findValue("core.ignorecase"));
  }

  /**
   * Returns {@code bytes}, with their ASCII letters in lower case under {@code core.ignoreCase}.
   */
  public byte[] foldCase(byte[] bytes) {
    byte[] folded = bytes.clone();
    boolean ignoresCase = ignoresCase();
    for (int index = 0; ignoresCase && index < folded.length; index++) {
      if (folded[index] >= 'A' && folded[index] <= 'Z') {
        folded[index] = (byte) Character.toLowerCase(folded[index]);
      }
    }
    return folded;
  }

  private byte[] readUserFile(String key, String defaultName) {
    return findValue(key)
        .map(value -> root.resolve(expandHome(value)))
        .or(() -> findXdgFile(defaultName))
        .map(GitSettings::readFile)
        .orElse(new byte[0]);
  }

  private Optional<String> findValue(String key) {
    if (!isLoaded) {
      loadValues();
      if (hasRemoteCondition && !remoteUrls.isEmpty()) {
        // Such a condition also sees the remotes that follow it.
        values.clear();
        loadValues();
      }
      isLoaded = true;
    }
    return Optional.ofNullable(values.get(key));
  }

  private void loadValues() {
    if (!isVariableSet("GIT_CONFIG_NOSYSTEM")) {
      loadFile(root.resolve(environment.getOrDefault("GIT_CONFIG_SYSTEM", "/etc/gitconfig")), 0);
    }
    String globalFile = environment.get("GIT_CONFIG_GLOBAL");
    if (globalFile != null) {
      loadFile(root.resolve(globalFile), 0);
    } else {
      findXdgFile("config").ifPresent(file -> loadFile(file, 0));
      findVariable("HOME").ifPresent(home -> loadFile(root.resolve(home, ".gitconfig"), 0));
    }
    loadFile(root.resolve(".git/config"), 0);
    String count = findVariable("GIT_CONFIG_COUNT").orElse("0");
    for (int index = 0; !count.equals(Integer.toString(index)); index++) {
      String key = environment.get("GIT_CONFIG_KEY_" + index);
      if (key == null) {
        break;
      }
      setValue(key, environment.get("GIT_CONFIG_VALUE_" + index), root, 0);
    }
    Matcher parameter = PARAMETER.matcher(findVariable("GIT_CONFIG_PARAMETERS").orElse(""));
    while (parameter.find()) {
      setValue(parameter.group(1), parameter.group(2), root, 0);
    }
  }

  private void loadFile(Path file, int depth) {
    if (depth > MAX_INCLUDE_DEPTH) {
      throw PitonException.invalidRequest(
          "the Git configuration file=%s exceeds max_include_depth=%d"
              .formatted(file, MAX_INCLUDE_DEPTH));
    }
    new ConfigParser(file.toString(), new String(readFile(file), UTF_8))
        .visitVariables((key, value) -> setValue(key, value, file.resolveSibling(""), depth));
  }

  /** {@code directory} holds the file that sets {@code key}. */
  private void setValue(String key, @Nullable String value, Path directory, int depth) {
    String name = key.toLowerCase(Locale.ROOT);
    boolean isIncluded =
        name.equals("include.path")
            || (name.matches("includeif\\..+\\.path")
                && matchesCondition(
                    key.substring(key.indexOf('.') + 1, key.lastIndexOf('.')), directory));
    if (isIncluded && value != null) {
      loadFile(directory.resolve(expandHome(value)), depth + 1);
    } else if (value != null && name.matches("remote\\..+\\.url")) {
      remoteUrls.add(value);
    } else {
      values.put(name, value == null ? "true" : value);
    }
  }

  /** A workspace counts as a repository on the branch main. */
  private boolean matchesCondition(String condition, Path directory) {
    if (condition.startsWith(REMOTE_CONDITION)) {
      hasRemoteCondition = true;
      String urlPattern = "/url/" + condition.substring(REMOTE_CONDITION.length());
      return remoteUrls.stream().anyMatch(url -> matchesPattern(urlPattern, "url/" + url));
    }
    String kind = condition.substring(0, condition.indexOf(':') + 1);
    String pattern = condition.substring(kind.length()) + (condition.endsWith("/") ? "**" : "");
    if (!kind.equals("gitdir:") && !kind.equals("gitdir/i:")) {
      return kind.equals("onbranch:") && matchesPattern("/" + pattern, "main");
    }
    String expanded =
        pattern.startsWith("./") ? directory + pattern.substring(1) : expandHome(pattern);
    String anchored = expanded.startsWith("/") ? expanded : "**/" + expanded;
    // As Git, this also tries the path by which the caller reached the directory.
    return Stream.concat(Stream.of(root), findLogicalRoot().stream())
        .map(path -> path.resolve(".git").toString().substring(1))
        .anyMatch(path ->
            kind.equals("gitdir:")
                ? matchesPattern(anchored, path)
                : matchesPattern(anchored.toLowerCase(Locale.ROOT), path.toLowerCase(Locale.ROOT)));
  }

  private Optional<Path> findLogicalRoot() {
    try {
      for (Path path = root.resolve(environment.getOrDefault("PWD", ""));
          path != null;
          path = path.getParent()) {
        if (Files.isSameFile(path, root)) {
          return Optional.of(path);
        }
      }
    } catch (IOException _) {
      // PWD is stale, so only the real path counts.
    }
    return Optional.empty();
  }

  private static boolean matchesPattern(String pattern, String path) {
    return new GitPattern(new String(pattern.getBytes(UTF_8), ISO_8859_1))
        .matchesPath(new String(path.getBytes(UTF_8), ISO_8859_1), true);
  }

  /** Expands "~" and "~USER". */
  private String expandHome(String path) {
    if (!path.startsWith("~")) {
      return path;
    }
    int end = (path + "/").indexOf('/');
    String user = path.substring(1, end);
    Optional<String> home =
        user.isEmpty()
            ? findVariable("HOME")
            : new String(readFile(Path.of("/etc/passwd")), UTF_8)
                .lines()
                .map(line -> line.split(":", -1))
                .filter(fields -> fields.length > 5 && fields[0].equals(user))
                .map(fields -> fields[5])
                .findFirst();
    return home.map(directory -> Path.of(directory) + path.substring(end)).orElse(path);
  }

  private Optional<Path> findXdgFile(String name) {
    return findVariable("XDG_CONFIG_HOME")
        .or(() -> findVariable("HOME").map(home -> home + "/.config"))
        .map(directory -> root.resolve(directory, "git", name));
  }

  private Optional<String> findVariable(String name) {
    return Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
  }

  private boolean isVariableSet(String name) {
    return isTrue(findVariable(name));
  }

  private static boolean isTrue(Optional<String> value) {
    return value.isPresent() && !FALSE_VALUES.contains(value.get().toLowerCase(Locale.ROOT));
  }

  /** As in Git, a file that is absent or forbidden is empty. */
  private static byte[] readFile(Path file) {
    try {
      if (!Files.isRegularFile(file)) {
        return new byte[0];
      }
      Limits.checkLimit(file + " size_bytes", Files.size(file), MAX_FILE_BYTES);
      return Files.readAllBytes(file);
    } catch (AccessDeniedException _) {
      return new byte[0];
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
