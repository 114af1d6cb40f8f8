package dev.piton.workspace.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.files.SystemCallException;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The exchange of a workspace's root with a directory in a staging container beside it. The former
 * root takes that directory's name until it moves into the new workspace, and may hold files that
 * exist nowhere else. The name therefore has the staged inode, which tells the two apart, and the
 * staged workspace records the name.
 *
 * <p>A root that must keep its inode is exchanged twice. A substitute, which is a complete
 * workspace, takes its path while the original is changed in place. After a kill in between, {@code
 * launcher/original.c} exchanges them again for a caller in the original, and any other command
 * keeps the substitute.
 */
public final class RootExchange {
  private static final String RECORD_NAME = "former-root";

  /** In an original root, the name that its substitute has taken. */
  private static final String SUBSTITUTED = "substituted";

  /** How long other checkouts leave an original root to a job that may still run in it. */
  private static final Duration ORIGINAL_RETENTION = Duration.ofHours(1);

  private static final String NAME_SYNTAX = "[0-9a-f]{1,16}-exchange-([0-9a-f]{1,16})";
  private static final Pattern NAME = Pattern.compile(NAME_SYNTAX);
  private static final Pattern RECORD =
      Pattern.compile(
          "(" + Pattern.quote(Layout.STAGING_PREFIX) + "\\d{1,10})/(" + NAME_SYNTAX + ")");

  private RootExchange() {}

  /** Returns the name that {@code staged}, now {@code stagedName}, must have for the exchange. */
  public static String recordIntent(String containerName, String stagedName, Directory staged) {
    String name = stagedName + "-exchange-" + Long.toHexString(staged.getStatus().inode());
    writeRecord(staged, RECORD_NAME, containerName + "/" + name);
    return name;
  }

  /** As {@link #recordIntent}, for a substitute. Whichever root has the name is the former one. */
  public static String recordSubstitution(
      String containerName,
      String stagedName,
      Directory substitute,
      Directory original,
      String targetName) {
    String name = stagedName + "-exchange-0";
    writeRecord(substitute, RECORD_NAME, containerName + "/" + name);
    writeRecord(original, RECORD_NAME, containerName + "/" + name);
    writeRecord(original, SUBSTITUTED, targetName);
    return name;
  }

  private static void writeRecord(Directory root, String name, String text) {
    try (Directory metadata = root.openDirectory(Layout.METADATA);
        OpenFile file = metadata.createFile(name, false)) {
      file.writeBytes(text.getBytes(UTF_8));
    }
  }

  private static @Nullable String findRecord(@Nullable Directory root, String name) {
    try (Directory metadata = root == null ? null : root.findDirectory(Layout.METADATA)) {
      byte[] content = metadata == null ? null : Directories.findContent(metadata, name);
      return content == null ? null : new String(content, UTF_8);
    }
  }

  /** Ends the records of an exchange whose former root is gone or was adopted. */
  public static void removeRecords(LockedWorkspace workspace) {
    workspace.getMetadata().removeFile(SUBSTITUTED);
    workspace.getMetadata().removeFile(RECORD_NAME);
  }

  /**
   * Returns whether the former root {@code name} is an original that can still return to {@code
   * parent}.
   */
  public static boolean isRetained(Directory parent, String name, Directory formerRoot) {
    String targetName = findRecord(formerRoot, SUBSTITUTED);
    if (targetName == null
        || Layout.resolveIfLegal(RepositoryPath.ROOT, targetName) == null
        || Instant.EPOCH
            .plusNanos(formerRoot.getStatus().changedNanos())
            .plus(ORIGINAL_RETENTION)
            .isBefore(Instant.now())) {
      return false;
    }
    try (Directory substitute = parent.findDirectory(targetName)) {
      return String.valueOf(findRecord(substitute, RECORD_NAME)).endsWith("/" + name);
    }
  }

  /** If the former root {@code name} is an original, completes it and lists what it should hold. */
  public static void abandonOriginal(Directory container, String name) {
    try (LockedWorkspace original = new LockedWorkspace(container.openDirectory(name))) {
      if (findRecord(original.getRoot(), SUBSTITUTED) == null) {
        DisplacedTree.completeDeferredList(original);
        return;
      }
      Directory metadata = original.getMetadata();
      try {
        WorkspaceState state = original.recoverState();
        if (state != null && IndexReader.isIntact(metadata, Layout.INDEX, state.generation())) {
          try (IndexReader index = new IndexReader(metadata, Layout.INDEX, state.generation())) {
            DisplacedTree.recordEntries(original, index::iterateEntries);
          }
        }
      } catch (WorkspaceException _) {
        // A power failure damaged it. Without a list, every file is saved.
        WorkspaceException.checkNotInterrupted();
      }
      if (original.hasSavedFiles()) {
        metadata.renameChild(
            Layout.SAVED,
            original.getRoot(),
            Layout.METADATA + "-" + Layout.SAVED,
            Directory.RenameMode.NO_REPLACE);
      }
      removeRecords(original);
    }
  }

  /** {@code directory} is the child {@code name} of a staging container. */
  public static boolean isFormerRoot(String name, Directory directory) {
    Matcher matcher = NAME.matcher(name);
    if (!matcher.matches()
        || matcher.group(1).equals(Long.toHexString(directory.getStatus().inode()))) {
      return false;
    }
    // A copy of the staged root has another inode, but unlike the former root it has the record.
    return matcher.group(1).equals("0")
        || !String.valueOf(findRecord(directory, RECORD_NAME)).endsWith("/" + name);
  }

  /**
   * Makes the former root a {@link DisplacedTree} of {@code workspace}. Returns false if it was
   * empty or is gone.
   */
  public static boolean adoptRoot(LockedWorkspace workspace, Directory container, String name) {
    boolean hasFiles = !container.removeEmptyDirectory(name) && container.findStatus(name) != null;
    if (hasFiles) {
      abandonOriginal(container, name);
      container.renameChild(
          name, workspace.getMetadata(), DisplacedTree.NAME, Directory.RenameMode.REPLACE);
    }
    removeRecords(workspace);
    return hasFiles;
  }

  /** Precedes {@link LockedWorkspace#recoverState}. {@code parent} holds the workspace. */
  public static void finishInterrupted(LockedWorkspace workspace, Directory parent) {
    byte[] content =
        workspace.hasMetadata()
            ? Directories.findContent(workspace.getMetadata(), RECORD_NAME)
            : null;
    if (content == null) {
      return;
    }
    Matcher matcher = RECORD.matcher(new String(content, UTF_8));
    if (!matcher.matches()) {
      removeRecords(workspace);
      return;
    }
    if (parent.describeChild("").endsWith("/" + matcher.group(1))) {
      throw new WorkspaceException(
          "an interrupted checkout moved this directory; change to the workspace by its path again");
    }
    try (Directory container = parent.findDirectory(matcher.group(1))) {
      if (container == null) {
        removeRecords(workspace);
      } else {
        adoptRoot(workspace, container, matcher.group(2));
        parent.discardEmptyDirectory(matcher.group(1));
      }
    } catch (SystemCallException e) {
      // The container is another user's, whose next command does this.
      if (!e.isUnsupported()) {
        throw e;
      }
    }
  }
}
