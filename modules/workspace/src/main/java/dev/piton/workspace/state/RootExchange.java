package dev.piton.workspace.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.files.SystemCallException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The exchange of a workspace's root with a directory in a staging container beside it. The former
 * root takes that directory's name until it moves into the new workspace, and may hold files that
 * exist nowhere else. The name therefore has the staged inode, which tells the two apart, and the
 * staged workspace records the name.
 */
public final class RootExchange {
  private static final String RECORD_NAME = "former-root";
  private static final String NAME_SYNTAX = "[0-9a-f]{1,16}-exchange-([0-9a-f]{1,16})";
  private static final Pattern NAME = Pattern.compile(NAME_SYNTAX);
  private static final Pattern RECORD =
      Pattern.compile(
          "(" + Pattern.quote(Layout.STAGING_PREFIX) + "\\d{1,10})/(" + NAME_SYNTAX + ")");

  private RootExchange() {}

  /** Returns the name that {@code staged}, now {@code stagedName}, must have for the exchange. */
  public static String recordIntent(String containerName, String stagedName, Directory staged) {
    String name = stagedName + "-exchange-" + Long.toHexString(staged.getStatus().inode());
    try (Directory metadata = staged.openDirectory(Layout.METADATA);
        OpenFile file = metadata.createFile(RECORD_NAME, false)) {
      file.writeBytes((containerName + "/" + name).getBytes(UTF_8));
    }
    return name;
  }

  /** {@code directory} is the child {@code name} of a staging container. */
  public static boolean isFormerRoot(String name, Directory directory) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        && !matcher.group(1).equals(Long.toHexString(directory.getStatus().inode()));
  }

  /**
   * Makes the former root a {@link DisplacedTree} of {@code workspace}. Returns false if it was
   * empty or is gone.
   */
  public static boolean adoptRoot(LockedWorkspace workspace, Directory container, String name) {
    boolean hasFiles = !container.removeEmptyDirectory(name) && container.findStatus(name) != null;
    if (hasFiles) {
      container.renameChild(
          name, workspace.getMetadata(), DisplacedTree.NAME, Directory.RenameMode.REPLACE);
    }
    workspace.getMetadata().removeFile(RECORD_NAME);
    return hasFiles;
  }

  /** Precedes {@link LockedWorkspace#recoverState}. {@code parent} holds the workspace. */
  public static void finishInterrupted(LockedWorkspace workspace, Directory parent) {
    byte[] content =
        workspace.hasMetadata()
            ? Directories.findContent(workspace.getMetadata(), RECORD_NAME)
            : null;
    Matcher matcher = content == null ? null : RECORD.matcher(new String(content, UTF_8));
    if (matcher == null || !matcher.matches()) {
      return;
    }
    try (Directory container = parent.findDirectory(matcher.group(1))) {
      if (container == null) {
        workspace.getMetadata().removeFile(RECORD_NAME);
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
