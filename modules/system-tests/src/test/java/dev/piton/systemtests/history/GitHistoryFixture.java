package dev.piton.systemtests.history;

import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.query.text.Lines;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.eclipse.jgit.storage.file.FileRepositoryBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The first-parent history of a Git repository's HEAD, numbered as an import numbers it. Commands
 * run in a shared clone, so the original is never written.
 */
final class GitHistoryFixture implements AutoCloseable {
  private static final Map<String, FileMode> MODES =
      Map.of(
          "100755", FileMode.EXECUTABLE, "120000", FileMode.SYMLINK, "160000", FileMode.SUBMODULE);

  /** A file; {@code id} is a Git blob, or a submodule's commit. */
  record Entry(FileMode mode, String id) {
    static Entry parse(String mode, String id) {
      return new Entry(MODES.getOrDefault(mode, FileMode.FILE), id);
    }
  }

  private final Path directory;
  private final org.eclipse.jgit.lib.Repository objects;
  private final List<String> commits;
  private final Map<String, Long> sequences = new HashMap<>();

  GitHistoryFixture(Path source, Path cloneDirectory) throws IOException {
    directory = cloneDirectory;
    TestCommand.of("git", "clone", "--quiet", "--bare", "--shared", source, directory)
        .runSuccessfully();
    objects = new FileRepositoryBuilder().setGitDir(directory.toFile()).build();
    commits = readText("rev-list", "--first-parent", "--reverse", "HEAD").lines().toList();
    commits.forEach(commit -> sequences.put(commit, sequences.size() + 1L));
  }

  Path getDirectory() {
    return directory;
  }

  int getCommitCount() {
    return commits.size();
  }

  String getCommit(long sequence) {
    return commits.get((int) sequence - 1);
  }

  /** Returns null for a commit outside the first-parent history. */
  @Nullable Long findSequence(String commit) {
    return sequences.get(commit);
  }

  TestCommand createCommand(Object... arguments) {
    return TestCommand.of("git", arguments)
        .inDirectory(directory)
        .withVariable("GIT_CONFIG_GLOBAL", "/dev/null");
  }

  String readText(Object... arguments) {
    return createCommand(arguments).runSuccessfully().getStdout();
  }

  /** Reads a pipe, since the temporary files of a {@link TestCommand} would add to a timing. */
  long countOutputLines(Object... arguments) {
    List<String> command =
        Stream.concat(Stream.of("git"), Stream.of(arguments).map(String::valueOf)).toList();
    try (InputStream output =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start()
            .getInputStream()) {
      return Lines.countLines(output.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Map<String, Entry> listFiles(String commit) {
    Map<String, Entry> files = new TreeMap<>();
    for (String line : splitFields(readText("ls-tree", "-r", "-z", commit))) {
      String[] fields = line.split("[ \t]", 4);
      files.put(fields[3], Entry.parse(fields[0], fields[2]));
    }
    return files;
  }

  /** Returns the new entry of each differing file; a deleted file has none. */
  Map<String, Optional<Entry>> diffTrees(String from, String to) {
    Map<String, Optional<Entry>> files = new TreeMap<>();
    List<String> lines = splitFields(readText("diff-tree", "-r", "-z", "--no-renames", from, to));
    for (int index = 0; index < lines.size(); index += 2) {
      String[] fields = lines.get(index).split(" ", -1);
      files.put(
          lines.get(index + 1),
          fields[4].equals("D")
              ? Optional.empty()
              : Optional.of(Entry.parse(fields[1], fields[3])));
    }
    return files;
  }

  byte[] readBlob(Entry entry) {
    try {
      return objects
          .open(org.eclipse.jgit.lib.ObjectId.fromString(entry.id))
          .getCachedBytes(Integer.MAX_VALUE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the mode and the id as Piton states them. */
  String describeEntry(Entry entry) {
    return entry.mode
        + " "
        + (entry.mode == FileMode.SUBMODULE ? entry.id : Digest.compute(readBlob(entry)));
  }

  static List<String> splitFields(String text) {
    return Stream.of(text.split("\0", -1)).filter(field -> !field.isEmpty()).toList();
  }

  @Override
  public void close() {
    objects.close();
  }
}
