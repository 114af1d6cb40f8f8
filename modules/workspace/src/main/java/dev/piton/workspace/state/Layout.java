package dev.piton.workspace.state;

import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names in a workspace's metadata directory. */
public final class Layout {
  public static final String METADATA = ".piton";
  public static final String STATE = "state";
  public static final String INDEX = "index";

  /** Starts the name of a directory in which checkouts of its siblings are staged. */
  public static final String STAGING_PREFIX = ".piton-staging-";

  /** Local files that an update had to move away. Only the user or a clean checkout removes it. */
  public static final String SAVED = "saved";

  /** Holds the id of a draft that a checkout made the base, and so is not this workspace's work. */
  public static final String CHECKED_OUT_DRAFT = "checked-out-draft";

  /** Exists from when a reboot makes paths unresolved until a command has listed them. */
  public static final String UNREPORTED_REBOOT = "unreported-reboot";

  /**
   * Marks a mount. It is a read-only view of the metadata directory, in which a sync has an effect.
   */
  public static final String MOUNT = "mount";

  /**
   * Marks a mount from before a reboot, until a command has reported its local data. The mount
   * helper saves such a mount again when its namespace ends.
   */
  public static final String UNREPORTED_MOUNT = "unreported-mount";

  /** Belongs to the file system when a workspace is a mount point. */
  private static final String LOST_AND_FOUND = "lost+found";

  /** A directory with one of these is the root of a repository or a workspace. */
  private static final List<String> REPOSITORY_METADATA_NAMES =
      List.of(".git", ".hg", ".jj", ".svn", METADATA);

  private static final Pattern STAGING_NAME =
      Pattern.compile(Pattern.quote(STAGING_PREFIX) + "((outgoing-)?\\d+|access|copy|probe)");

  private Layout() {}

  /** Returns whether {@code name} is a staging container or a publication's temporary file. */
  public static boolean isStagingName(String name) {
    return name.startsWith(STAGING_PREFIX) && STAGING_NAME.matcher(name).matches();
  }

  /** Returns a name for a temporary file, which scans skip. A tree may hold any fixed name. */
  public static String createTemporaryName() {
    return STAGING_PREFIX + Long.toUnsignedString(ThreadLocalRandom.current().nextLong());
  }

  public static boolean hasRepositoryMetadata(Directory directory) {
    return REPOSITORY_METADATA_NAMES.stream().anyMatch(name -> directory.findStatus(name) != null);
  }

  public static boolean isRepositoryMetadata(String name) {
    return REPOSITORY_METADATA_NAMES.contains(name);
  }

  /**
   * Returns whether the tracked {@code directory}, with the children {@code names}, is a nested
   * repository. It needs more evidence than a new one, since it may hold a test's copy of metadata.
   */
  public static boolean isCheckoutRoot(Directory directory, List<String> names) {
    try (Directory git = names.contains(".git") ? directory.findDirectory(".git") : null) {
      return git != null
          ? git.findStatus("objects") != null
          : names.contains(".git") || names.contains(METADATA);
    }
  }

  /**
   * Returns whether a checkout has moved {@code root} away. Its state outlives its files, so no
   * command may use it.
   */
  public static boolean isDisplacedRoot(Path root) {
    Path parent = root.getParent();
    return Stream.of(Transaction.EXCHANGING, DisplacedTree.NAME, Transaction.SUPERSEDED)
            .anyMatch(name -> root.endsWith(METADATA + "/" + name))
        || (parent != null && String.valueOf(parent.getFileName()).startsWith(STAGING_PREFIX));
  }

  /** Returns null for a name on disk that no tree can hold. */
  public static @Nullable RepositoryPath resolveIfLegal(RepositoryPath parent, String name) {
    try {
      return parent.resolve(name);
    } catch (PitonException _) {
      return null;
    }
  }

  /**
   * Returns whether the child {@code name} of a workspace's root is neither tracked nor local data.
   */
  public static boolean isReserved(Directory root, String name) {
    return name.equals(METADATA) || (name.equals(LOST_AND_FOUND) && root.getStatus().isMountRoot());
  }
}
