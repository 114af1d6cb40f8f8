package dev.piton.workspace.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.glob.AttributesFile;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.gitconfig.GitSettings;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the local changes whose bytes {@code git add} would convert. Piton converts nothing, so it
 * would store what Git never does, such as the plaintext of an encrypted file. Not thread-safe.
 */
public final class GitConversions implements AutoCloseable {
  private static final String FILE_NAME = ".gitattributes";
  private static final int MAX_FILE_BYTES = 16 << 20;

  /** The content of a larger file is judged by this much of its beginning. */
  private static final int MAX_EXAMINED_BYTES = 64 << 20;

  private static final Pattern EXPANDED_IDENT = Pattern.compile("\\$Id:[^$\n]*+\\$");
  private static final Pattern UTF_8_NAME = Pattern.compile("=(?i:utf-?8)?");

  private final WorkspaceState state;
  private final Supplier<Repository> repository;
  private final GitSettings settings;
  private final LocalFiles files;

  /** The files that apply to a path, by their directory. A sparse workspace may have two there. */
  private final Map<RepositoryPath, List<AttributesFile>> filesByDirectory = new HashMap<>();

  private final List<AttributesFile> defaultFiles = new ArrayList<>();
  private AttributesFile overridingFile = AttributesFile.EMPTY;
  private AttributesFile macros = AttributesFile.EMPTY;

  public GitConversions(
      LockedWorkspace workspace, WorkspaceState state, Supplier<Repository> repository) {
    this.state = state;
    this.repository = repository;
    this.settings = requireNonNull(workspace.findGitSettings());
    this.files = new LocalFiles(workspace.getRoot());
  }

  public static boolean isAttributeFile(RepositoryPath path) {
    return path.getName().equals(FILE_NAME);
  }

  /**
   * Returns the setting that converts each such file of {@code changes}, such as "filter=crypt".
   * {@code status} has them.
   */
  public NavigableMap<RepositoryPath, String> findConversions(
      WorkspaceStatus status, List<LocalChange> changes) {
    List<LocalChange> written =
        changes.stream()
            .filter(change -> change.mode() != null && change.mode() != FileMode.SYMLINK)
            .toList();
    NavigableMap<RepositoryPath, String> conversions = new TreeMap<>();
    if (written.isEmpty()) {
      return conversions;
    }
    Map<RepositoryPath, LocalChange> sources = status.renameSources();
    loadFiles(
        written.stream()
            .flatMap(change -> Stream.of(change, sources.getOrDefault(change.path(), change)))
            .map(LocalChange::path)
            .toList(),
        status.missingAttributeFiles());
    for (LocalChange change : written) {
      LocalChange source = sources.getOrDefault(change.path(), change);
      Map<String, String> attributes = findAttributes(change.path());
      String conversion = findConversion(change, attributes);
      if (conversion != null && !isStoredForm(change, source, attributes)) {
        conversions.put(change.path(), conversion);
      }
    }
    return conversions;
  }

  /** A change of only the mode or the path keeps bytes that the same conversion has produced. */
  private boolean isStoredForm(
      LocalChange change, LocalChange source, Map<String, String> attributes) {
    FileVersion base = source.base();
    return base != null
        && base.sizeBytes() == change.sizeBytes()
        && findAttributes(source.path()).equals(attributes)
        && files.computeVersion(change).blob().equals(base.blob());
  }

  private @Nullable String findConversion(LocalChange change, Map<String, String> attributes) {
    String filter = attributes.getOrDefault("filter", "");
    if (filter.equals("=lfs")) {
      return null; // Piton stores a large file itself, and Git converts only its pointer.
    }
    if (filter.length() > 1) {
      return "filter" + filter;
    }
    String encoding = attributes.getOrDefault("working-tree-encoding", "");
    if (encoding.startsWith("=") && !UTF_8_NAME.matcher(encoding).matches()) {
      return change.sizeBytes() > 0 ? "working-tree-encoding" + encoding : null;
    }
    String lineSetting = findLineSetting(attributes);
    boolean hasIdent = "".equals(attributes.get("ident"));
    if (lineSetting == null && !hasIdent) {
      return null;
    }
    String content;
    try (OpenFile file = files.openFile(change)) {
      int examinedBytes = (int) Math.min(change.sizeBytes(), MAX_EXAMINED_BYTES);
      content = new String(file.readUpTo(examinedBytes), ISO_8859_1);
    }
    if (hasIdent && EXPANDED_IDENT.matcher(content).find()) {
      return "ident";
    }
    return lineSetting != null
            && content.contains("\r\n")
            && (!lineSetting.contains("auto") || (isText(content) && !hasStoredCrlf(change)))
        ? lineSetting
        : null;
  }

  /** Returns the setting by which Git turns CRLF into LF. With "auto", it does so only in text. */
  private @Nullable String findLineSetting(Map<String, String> attributes) {
    for (String name : List.of("text", "crlf")) {
      String value = attributes.getOrDefault(name, "!");
      if (Set.of("", "=auto", "=input", "-").contains(value)) {
        return value.equals("-") ? null : name + value;
      }
    }
    String eol = attributes.getOrDefault("eol", "");
    if (eol.equals("=lf") || eol.equals("=crlf")) {
      return "eol" + eol;
    }
    return settings.convertsLineEndings() ? "core.autocrlf" : null;
  }

  /** Git's test: no NUL, no lone CR, and at most one control character in 128. */
  private static boolean isText(String content) {
    long printableCount = 0;
    long controlCount = content.endsWith("\032") ? -1 : 0;
    for (int index = 0; index < content.length(); index++) {
      char next = content.charAt(index);
      if (next == 0 || (next == '\r' && !content.startsWith("\n", index + 1))) {
        return false;
      } else if (next != 127 && (next >= ' ' || "\b\t\033\f".indexOf(next) >= 0)) {
        printableCount++;
      } else if (next != '\r' && next != '\n') {
        controlCount++;
      }
    }
    return (printableCount >> 7) >= controlCount;
  }

  /** With "auto", Git keeps the line endings of a text file that it has stored with CRLF. */
  private boolean hasStoredCrlf(LocalChange change) {
    FileVersion base = change.base();
    if (base == null
        || base.mode() == FileMode.SUBMODULE
        || base.sizeBytes() > MAX_EXAMINED_BYTES) {
      return false;
    }
    Repository server = repository.get();
    String content = new String(Blobs.readBytes(server, server.findBlob(base.blob())), ISO_8859_1);
    return content.contains("\r\n") && isText(content);
  }

  private Map<String, String> findAttributes(RepositoryPath path) {
    Map<String, String> states = new HashMap<>();
    RepositoryPath matched =
        settings.ignoresCase()
            ? RepositoryPath.of(new String(settings.foldCase(path.toBytes()), UTF_8))
            : path;
    overridingFile.fillStates(RepositoryPath.ROOT, matched, macros, states);
    for (RepositoryPath directory = path; !directory.isRoot(); ) {
      directory = directory.getParent();
      for (AttributesFile file : filesByDirectory.getOrDefault(directory, List.of())) {
        file.fillStates(directory, matched, macros, states);
      }
    }
    defaultFiles.forEach(file -> file.fillStates(RepositoryPath.ROOT, matched, macros, states));
    return states;
  }

  /**
   * Reads the attribute files above {@code paths}. The base supplies those that are not checked
   * out, and, as Git's index does, those of {@code missingFiles}.
   */
  private void loadFiles(List<RepositoryPath> paths, Set<RepositoryPath> missingFiles) {
    Set<RepositoryPath> directories = new TreeSet<>();
    for (RepositoryPath path : paths) {
      for (RepositoryPath child = path; !child.isRoot() && directories.add(child.getParent()); ) {
        child = child.getParent();
      }
    }
    List<RepositoryPath> filePaths = new ArrayList<>();
    for (RepositoryPath directory : directories) {
      RepositoryPath path = Layout.resolveIfLegal(directory, FILE_NAME);
      if (path != null) {
        filePaths.add(path);
      }
    }
    PathSelection selection = PathSelection.of(state.paths());
    Map<RepositoryPath, TreeValue> baseFiles =
        IgnoreRules.fetchValues(
            repository,
            state.base().changeset(),
            filePaths.stream()
                .filter(path -> !selection.contains(path) || missingFiles.contains(path))
                .toList());
    List<byte[]> macroFiles = new ArrayList<>(settings.readDefaultAttributes());
    macroFiles.forEach(content -> defaultFiles.addFirst(parseFile(content)));
    for (RepositoryPath path : filePaths) {
      List<byte[]> contents = readContents(path, baseFiles.get(path));
      filesByDirectory.put(path.getParent(), contents.stream().map(this::parseFile).toList());
      if (path.getParent().isRoot()) {
        macroFiles.addAll(contents.reversed());
      }
    }
    macroFiles.add(settings.readOverridingAttributes());
    overridingFile = parseFile(macroFiles.getLast());
    macros = AttributesFile.combineMacros(macroFiles.stream().map(this::parseFile).toList());
  }

  private AttributesFile parseFile(byte[] content) {
    return new AttributesFile(settings.foldCase(content));
  }

  /** The base's file comes first, since a local one that is not checked out cannot land. */
  private List<byte[]> readContents(RepositoryPath path, @Nullable TreeValue baseValue) {
    List<byte[]> contents = new ArrayList<>();
    if (baseValue instanceof TreeValue.File file && file.mode() != FileMode.SYMLINK) {
      Limits.checkLimit(path + " size_bytes", file.sizeBytes(), MAX_FILE_BYTES);
      contents.add(Blobs.readBytes(repository.get(), file.blob()));
    }
    FileStatus status = files.findStatus(path);
    FileMode mode = status == null ? null : status.getFileMode();
    if (status != null && (mode == FileMode.FILE || mode == FileMode.EXECUTABLE)) {
      Limits.checkLimit(path + " size_bytes", status.sizeBytes(), MAX_FILE_BYTES);
      LocalChange file = new LocalChange(path, null, mode, status.sizeBytes(), 0);
      contents.add(
          requireNonNull(
              IgnoreRules.readRuleFile(
                  () -> files.readContent(file),
                  repository,
                  state.base().changeset(),
                  path,
                  status)));
    }
    return contents;
  }

  @Override
  public void close() {
    files.close();
  }
}
