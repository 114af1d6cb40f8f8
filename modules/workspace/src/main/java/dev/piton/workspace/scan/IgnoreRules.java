package dev.piton.workspace.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.MountStamp;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FileNames;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.gitconfig.GitSettings;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code .gitignore} files, and then the user's own ignore files. They are read only when
 * an untracked file needs them. A sparse workspace lacks those of the directories above its paths,
 * so they come from the repository. Not thread-safe.
 */
public final class IgnoreRules implements AutoCloseable {
  private static final String FILE_NAME = ".gitignore";
  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final long RULE_SIZE_FACTOR = 100;
  private static final IgnoreFile NO_RULES = new IgnoreFile(new byte[0]);

  /**
   * @param extraRules those of a local file above the checked-out paths, which can only ignore more
   * @param removesIgnoreFile whether the command removes the directory's own ignore file
   */
  private record Level(
      RepositoryPath path,
      IgnoreFile rules,
      IgnoreFile extraRules,
      boolean isIgnored,
      boolean removesIgnoreFile) {
    @Nullable Boolean findVerdict(String relativePath, boolean isDirectory) {
      if (Objects.equals(extraRules.findVerdict(relativePath, isDirectory), true)) {
        return true;
      }
      return rules.findVerdict(relativePath, isDirectory);
    }
  }

  private final DirectoryCursor cursor;
  private final @Nullable GitSettings settings;
  private final ChangesetId changeset;
  private final Map<RepositoryPath, @Nullable TreeValue> replacedFiles;
  private final Predicate<RepositoryPath> isRemovedUnlessIgnored;
  private final PathSelection selection;
  private final Supplier<Repository> repository;
  private final Deque<Level> levels = new ArrayDeque<>();
  private @Nullable Map<RepositoryPath, IgnoreFile> inheritedFiles;

  /** The user's own rules, the strongest first. */
  private List<IgnoreFile> userFiles = List.of();

  public IgnoreRules(
      LockedWorkspace workspace, WorkspaceState state, Supplier<Repository> repository) {
    this(workspace, state.base().changeset(), state.paths(), repository, Map.of(), _ -> false);
  }

  /**
   * The rules after a command that leaves the workspace at {@code paths} of {@code changeset}.
   *
   * @param replacedFiles the {@code .gitignore} files that the command writes, or with null removes
   * @param isRemovedUnlessIgnored selects the other ones on disk that stay only if they are ignored
   */
  public IgnoreRules(
      LockedWorkspace workspace,
      ChangesetId changeset,
      List<RepositoryPath> paths,
      Supplier<Repository> repository,
      Map<RepositoryPath, @Nullable TreeValue> replacedFiles,
      Predicate<RepositoryPath> isRemovedUnlessIgnored) {
    this.cursor = new DirectoryCursor(workspace.getRoot());
    this.settings = workspace.findGitSettings();
    this.changeset = changeset;
    this.selection = PathSelection.of(paths);
    this.repository = repository;
    this.replacedFiles = replacedFiles;
    this.isRemovedUnlessIgnored = isRemovedUnlessIgnored;
  }

  public static boolean isIgnoreFile(RepositoryPath path) {
    return path.getName().equals(FILE_NAME);
  }

  /** Returns the paths of the {@code .gitignore} files above {@code selection} that it lacks. */
  public static Set<RepositoryPath> listInheritedPaths(PathSelection selection) {
    Set<RepositoryPath> paths = new HashSet<>();
    for (RepositoryPath selected : selection.toPaths()) {
      for (RepositoryPath path = selected; !path.isRoot(); path = path.getParent()) {
        RepositoryPath file = Layout.resolveIfLegal(path.getParent(), FILE_NAME);
        if (file != null && paths.add(file)) {
          MemoryCharge.addFile(path);
        }
      }
    }
    paths.removeIf(selection::contains);
    return paths;
  }

  public boolean isIgnored(RepositoryPath parent, String name, boolean isDirectory) {
    while (!levels.isEmpty() && !parent.isWithin(levels.getLast().path())) {
      levels.removeLast();
    }
    if (levels.isEmpty()) {
      if (settings != null) {
        userFiles = settings.readIgnoreFiles().reversed().stream().map(this::parseRules).toList();
      }
      enterDirectory(RepositoryPath.ROOT, false);
    }
    while (!levels.getLast().path().equals(parent)) {
      RepositoryPath ancestor = levels.getLast().path();
      String component = parent.getComponentBelow(ancestor);
      enterDirectory(ancestor.resolve(component), matchChild(component, true));
    }
    // Without its own rules such a file may be ignored, but it would have them if it stayed.
    return !(levels.getLast().removesIgnoreFile() && !isDirectory && name.equals(FILE_NAME))
        && matchChild(name, isDirectory);
  }

  private boolean matchChild(String name, boolean isDirectory) {
    if (levels.getLast().isIgnored()) {
      return true;
    }
    String relativePath = toBytes(name);
    for (Level level : levels.reversed()) {
      Boolean isIgnored = level.findVerdict(relativePath, isDirectory);
      if (isIgnored != null) {
        return isIgnored;
      }
      if (!level.path().isRoot()) {
        relativePath = toBytes(level.path().getName()) + "/" + relativePath;
      }
    }
    for (IgnoreFile file : userFiles) {
      Boolean isIgnored = file.findVerdict(relativePath, isDirectory);
      if (isIgnored != null) {
        return isIgnored;
      }
    }
    return false;
  }

  private String toBytes(String name) {
    return new String(foldCase(FileNames.encodeName(name)), ISO_8859_1);
  }

  private byte[] foldCase(byte[] bytes) {
    return settings == null ? bytes : settings.foldCase(bytes);
  }

  private void enterDirectory(RepositoryPath directoryPath, boolean isIgnored) {
    RepositoryPath path = Layout.resolveIfLegal(directoryPath, FILE_NAME);
    if (path == null || isIgnored || replacedFiles.containsKey(path)) {
      IgnoreFile rules =
          path == null || isIgnored ? NO_RULES : fetchRules(path, replacedFiles.get(path));
      levels.add(createLevel(directoryPath, rules, isIgnored));
      return;
    }
    levels.add(createLevel(directoryPath, readRules(path), false));
    if (isRemovedUnlessIgnored.test(path) && !matchChild(FILE_NAME, false)) {
      levels.removeLast();
      Level level = createLevel(directoryPath, NO_RULES, false);
      levels.add(new Level(directoryPath, level.rules(), level.extraRules(), false, true));
    }
  }

  private Level createLevel(
      RepositoryPath directoryPath, IgnoreFile localRules, boolean isIgnored) {
    RepositoryPath path = Layout.resolveIfLegal(directoryPath, FILE_NAME);
    IgnoreFile inherited =
        path == null || selection.contains(path) ? null : getInheritedFiles().get(path);
    return inherited == null
        ? new Level(directoryPath, localRules, NO_RULES, isIgnored, false)
        : new Level(directoryPath, inherited, localRules, isIgnored, false);
  }

  private IgnoreFile readRules(RepositoryPath path) {
    Directory directory = cursor.findParent(path);
    FileStatus status = directory == null ? null : directory.findStatus(FILE_NAME);
    if (directory == null
        || status == null
        || status.isDirectory()
        || status.getFileMode() == null) {
      return NO_RULES;
    }
    chargeFile(path, status.sizeBytes());
    byte[] content =
        readRuleFile(
            () -> Directories.findContent(directory, FILE_NAME),
            repository,
            changeset,
            path,
            status);
    return content == null ? NO_RULES : parseRules(content);
  }

  /**
   * A mount whose token is revoked opens no unchanged file, which this command's token may read.
   */
  static byte @Nullable [] readRuleFile(
      Supplier<byte @Nullable []> localReader,
      Supplier<Repository> repository,
      ChangesetId changeset,
      RepositoryPath path,
      FileStatus status) {
    try {
      return localReader.get();
    } catch (SystemCallException e) {
      if (e.getErrno() == Errno.EPERM
          && fetchValues(repository, changeset, List.of(path)).get(path)
              instanceof TreeValue.File file
          && MountStamp.matchesValue(status.changedNanos(), file)) {
        return Blobs.readBytes(repository.get(), file.blob());
      }
      throw e;
    }
  }

  private IgnoreFile fetchRules(RepositoryPath path, @Nullable TreeValue value) {
    if (!(value instanceof TreeValue.File file) || file.mode() == FileMode.SYMLINK) {
      return NO_RULES;
    }
    chargeFile(path, file.sizeBytes());
    return parseRules(Blobs.readBytes(repository.get(), file.blob()));
  }

  private static void chargeFile(RepositoryPath path, long sizeBytes) {
    Limits.checkLimit(path + " size_bytes", sizeBytes, MAX_FILE_BYTES);
    MemoryCharge.addBytes(sizeBytes);
  }

  private IgnoreFile parseRules(byte[] content) {
    // A rule of two bytes becomes several objects.
    MemoryCharge.addBytes(RULE_SIZE_FACTOR * content.length);
    return new IgnoreFile(foldCase(content));
  }

  /** Has a value for each of {@link #listInheritedPaths}, even if the changeset lacks the file. */
  private Map<RepositoryPath, IgnoreFile> getInheritedFiles() {
    if (inheritedFiles == null) {
      Set<RepositoryPath> paths = listInheritedPaths(selection);
      Map<RepositoryPath, TreeValue> values = fetchValues(repository, changeset, paths);
      Map<RepositoryPath, IgnoreFile> files = new HashMap<>();
      paths.forEach(path -> files.put(path, fetchRules(path, values.get(path))));
      inheritedFiles = files;
    }
    return inheritedFiles;
  }

  /** Returns the files of {@code changeset} at {@code paths}, in at most one request. */
  static Map<RepositoryPath, TreeValue> fetchValues(
      Supplier<Repository> repository, ChangesetId changeset, Collection<RepositoryPath> paths) {
    Map<RepositoryPath, TreeValue> values = new HashMap<>();
    if (!paths.isEmpty()) {
      Walker.visitWalk(
          repository.get(),
          new Want.Walk(changeset, PathSelection.of(paths), Want.Depth.PATH),
          new Walker.Visitor() {
            @Override
            public void visitEntry(RepositoryPath path, TreeValue value) {
              if (value instanceof TreeValue.File) {
                values.put(path, value);
              }
            }
          });
    }
    return values;
  }

  @Override
  public void close() {
    cursor.close();
  }
}
