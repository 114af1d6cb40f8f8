package dev.piton.git;

import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.eclipse.jgit.lib.Constants;

/** Writes main as a {@code git fast-import} stream for {@code refs/heads/main}. */
public final class GitExporter {
  private static final int PAGE_SIZE = 1000;

  /** Told of each exported changeset, on the calling thread. */
  public interface Listener {
    void onExported(long sequence, long tipSequence);

    /** Called once for each path that Git gets under another name or with another mode. */
    default void onSubstituted(RepositoryPath path) {}
  }

  private final Repository repository;
  private final FastImportStream stream;
  private final Listener listener;
  private final Set<RepositoryPath> substitutedPaths = new HashSet<>();

  private GitExporter(Repository repository, OutputStream output, Listener listener) {
    this.listener = listener;
    this.repository = repository;
    this.stream = new FastImportStream(repository, output);
  }

  /** Exports through the tip at the start of the call. Git rejects a stream that is truncated. */
  public static void exportMain(Repository repository, OutputStream output, Listener listener)
      throws IOException {
    new GitExporter(repository, output, listener).writeHistory(repository.readMain().sequence());
  }

  private void writeHistory(long tipSequence) throws IOException {
    stream.writeText("feature done\n");
    long sequence = 0;
    while (sequence < tipSequence) {
      HistoryQuery query =
          new HistoryQuery(List.of(RepositoryPath.ROOT), sequence, tipSequence, false, PAGE_SIZE);
      List<Changeset> page = Retries.sendRequest(() -> Changesets.readHistory(repository, query));
      Function<Text, String> messages =
          Retries.sendRequest(() -> Changesets.prefetchMessages(repository, page));
      for (Changeset changeset : page) {
        writeCommit(
            changeset,
            Retries.sendRequest(() -> messages.apply(changeset.description().message())));
        sequence = changeset.getLandedSequence();
        listener.onExported(sequence, tipSequence);
      }
    }
    stream.writeText("done\n");
    stream.flush();
  }

  private void writeCommit(Changeset changeset, String message) throws IOException {
    Description description = changeset.description();
    GitIdentity author = new GitIdentity(description.author(), description.time());
    String committerHeader = description.extensions().get(GitIdentity.COMMITTER_EXTENSION);
    GitIdentity committer = committerHeader == null ? author : GitIdentity.parse(committerHeader);
    stream.writeText(
        "commit refs/heads/main\nauthor %s\ncommitter %s\n"
            .formatted(author.formatHeader(), committer.formatHeader()));
    // Git's tools end a message at NUL, and its object check rejects one.
    stream.writeData(message.replace('\0', '\ufffd'));
    RepositoryPath lastWritten = null;
    for (Iterator<FileChange> files = changeset.files().iterateFiles(this::readPage);
        files.hasNext(); ) {
      FileChange file = files.next();
      // A file that replaces a directory has already removed what was under it.
      if (lastWritten == null || !file.path().isBelow(lastWritten)) {
        writeFile(file);
        lastWritten = file.isDeletion() ? null : file.path();
      }
    }
    stream.writeText("\n");
  }

  private StoredObject readPage(ObjectId id) {
    try {
      return Retries.sendRequest(() -> repository.readObject(id));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeFile(FileChange change) throws IOException {
    ExportedPath path = new ExportedPath(change.path());
    TreeValue value = change.value();
    if (value == null) {
      writeDeletions(path.listSpellings());
      return;
    }
    boolean isInvalidSubmodule =
        value instanceof TreeValue.Submodule(GitCommitId commit) && !isValidSha1(commit);
    FileMode mode = isInvalidSubmodule ? FileMode.FILE : value.mode();
    String spelling = path.formatPath(mode);
    Set<String> otherSpellings = path.listSpellings();
    otherSpellings.remove(spelling);
    writeDeletions(otherSpellings);
    if ((isInvalidSubmodule || path.isRenamed(mode)) && substitutedPaths.add(change.path())) {
      listener.onSubstituted(change.path());
    }
    String gitMode =
        mode == FileMode.SYMLINK ? "120000" : mode == FileMode.EXECUTABLE ? "100755" : "100644";
    switch (value) {
      case TreeValue.Submodule(GitCommitId commit) when isInvalidSubmodule -> {
        stream.writeText("M " + gitMode + " inline " + spelling + "\n");
        stream.writeData("Subproject commit " + commit + "\n");
      }
      case TreeValue.Submodule(GitCommitId commit) ->
          stream.writeText("M 160000 " + commit + " " + spelling + "\n");
      case TreeValue.File(FileMode _, BlobRef blob) -> {
        stream.writeText("M " + gitMode + " inline " + spelling + "\n");
        stream.writeData(blob);
      }
      case TreeValue.Directory _ ->
          throw new IllegalStateException("a changeset lists the directory " + spelling);
    }
  }

  /** Git ignores the deletion of an absent path. */
  private void writeDeletions(Set<String> spellings) throws IOException {
    for (String spelling : spellings) {
      stream.writeText("D " + spelling + "\n");
    }
  }

  private static boolean isValidSha1(GitCommitId commit) {
    return commit.hex().length() == Constants.OBJECT_ID_STRING_LENGTH
        && commit.hex().chars().anyMatch(digit -> digit != '0');
  }
}
