package dev.piton.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.FileMode.TYPE_FILE;
import static org.eclipse.jgit.lib.FileMode.TYPE_GITLINK;
import static org.eclipse.jgit.lib.FileMode.TYPE_MASK;
import static org.eclipse.jgit.lib.FileMode.TYPE_SYMLINK;
import static org.eclipse.jgit.lib.FileMode.TYPE_TREE;

import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Utf8;
import dev.piton.model.git.GitNames;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one Git tree. Old tools wrote unsorted and repeated names, so nothing here depends
 * on their order.
 *
 * @param entries by name, each char of which is one byte
 * @param longNames the Git names that Piton replaces by a hash, by that hashed name
 */
record GitTree(Map<String, Entry> entries, Map<String, byte[]> longNames) {
  private static final int OWNER_EXECUTE_BIT = 0100;

  /**
   * A file or a directory; neither if the name is absent.
   *
   * @param isMalformed whether the entry is repeated or has a legacy mode
   */
  record Entry(@Nullable GitFile file, @Nullable ObjectId tree, boolean isMalformed) {
    static final Entry ABSENT = new Entry(null, null, false);

    /** Like Git, reduces a legacy mode such as 100664 to its owner's execute bit. */
    static Entry of(int mode, ObjectId id) {
      boolean isExecutable = (mode & OWNER_EXECUTE_BIT) != 0;
      return switch (mode & TYPE_MASK) {
        case TYPE_TREE -> new Entry(null, id, mode != TYPE_TREE);
        case TYPE_GITLINK ->
            new Entry(new GitFile(FileMode.SUBMODULE, id), null, mode != TYPE_GITLINK);
        case TYPE_SYMLINK ->
            new Entry(new GitFile(FileMode.SYMLINK, id), null, mode != TYPE_SYMLINK);
        default ->
            new Entry(
                new GitFile(isExecutable ? FileMode.EXECUTABLE : FileMode.FILE, id),
                null,
                mode != (TYPE_FILE | (isExecutable ? 0755 : 0644)));
      };
    }

    boolean hasSameValue(Entry other) {
      return Objects.equals(file, other.file) && Objects.equals(tree, other.tree);
    }
  }

  /**
   * Reads the tree at {@code directory}, which is empty if {@code id} is null.
   *
   * @throws PitonException INVALID_REQUEST if one name has two values
   */
  static GitTree read(GitSource git, RepositoryPath directory, @Nullable ObjectId id)
      throws IOException {
    Map<String, Entry> entries = new HashMap<>();
    Map<String, byte[]> longNames = new HashMap<>();
    if (id == null) {
      return new GitTree(entries, longNames);
    }
    for (CanonicalTreeParser parser = new CanonicalTreeParser(null, git.getReader(), id);
        !parser.eof();
        parser.next(1)) {
      String name =
          new String(parser.getEntryPathBuffer(), 0, parser.getEntryPathLength(), ISO_8859_1);
      Entry entry = Entry.of(parser.getEntryRawMode(), parser.getEntryObjectId());
      if (name.length() > GitNames.MAX_REVERSIBLE_BYTES
          && GitNames.isHashedName(escapeName(name))) {
        longNames.put(escapeName(name), name.getBytes(ISO_8859_1));
      }
      Entry previous = entries.put(name, entry);
      if (previous != null) {
        if (!previous.hasSameValue(entry)) {
          throw PitonException.invalidRequest(
              "tree %s has different entries for path=%s; choose one with `git replace --edit %s`"
                  .formatted(
                      id.name(),
                      PitonException.quoteValue(directory.resolve(escapeName(name)).toString()),
                      id.name()));
        }
        entries.put(name, new Entry(entry.file(), entry.tree(), true));
      }
    }
    git.getLongNames().putAll(longNames);
    return new GitTree(entries, longNames);
  }

  /** {@code name} is Piton's. */
  Entry getEntry(String name) {
    byte[] gitName = longNames.getOrDefault(name, GitNames.unescapeName(name));
    return entries.getOrDefault(new String(gitName, ISO_8859_1), Entry.ABSENT);
  }

  /**
   * Returns Piton's names, in its order, of the entries that differ from those of {@code other}.
   */
  SortedSet<String> listDifferingNames(GitTree other) {
    SortedSet<String> names = new TreeSet<>(Utf8.ORDER);
    entries.forEach((name, entry) -> {
      if (!entry.equals(other.entries.get(name))) {
        names.add(escapeName(name));
      }
    });
    for (String name : other.entries.keySet()) {
      if (!entries.containsKey(name)) {
        names.add(escapeName(name));
      }
    }
    return names;
  }

  private static String escapeName(String name) {
    return GitNames.escapeName(name.getBytes(ISO_8859_1));
  }
}
