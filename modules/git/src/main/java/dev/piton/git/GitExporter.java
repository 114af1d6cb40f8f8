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
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.StringJoiner;

/** Writes main as a {@code git fast-import} stream for {@code refs/heads/main}. */
public final class GitExporter {
  private static final int PAGE_SIZE = 1000;

  /** Told of each exported changeset, on the calling thread. */
  public interface Listener {
    void onExported(long sequence, long tipSequence);
  }

  private final Repository repository;
  private final FastImportStream stream;

  private GitExporter(Repository repository, OutputStream output) {
    this.repository = repository;
    this.stream = new FastImportStream(repository, output);
  }

  /** Exports through the tip at the start of the call. Git rejects a stream that is truncated. */
  public static void exportMain(Repository repository, OutputStream output, Listener listener)
      throws IOException {
    new GitExporter(repository, output).writeHistory(repository.readMain().sequence(), listener);
  }

  private void writeHistory(long tipSequence, Listener listener) throws IOException {
    stream.writeText("feature done\n");
    long sequence = 0;
    while (sequence < tipSequence) {
      HistoryQuery query =
          new HistoryQuery(List.of(RepositoryPath.ROOT), sequence, tipSequence, false, PAGE_SIZE);
      for (Changeset changeset :
          Retries.sendRequest(() -> Changesets.readHistory(repository, query))) {
        writeCommit(changeset);
        sequence = changeset.getLandedSequence();
        listener.onExported(sequence, tipSequence);
      }
    }
    stream.writeText("done\n");
    stream.flush();
  }

  private void writeCommit(Changeset changeset) throws IOException {
    Description description = changeset.description();
    GitIdentity author = new GitIdentity(description.author(), description.time());
    String committerHeader = description.extensions().get(GitIdentity.COMMITTER_EXTENSION);
    GitIdentity committer = committerHeader == null ? author : GitIdentity.parse(committerHeader);
    stream.writeText(
        "commit refs/heads/main\nauthor %s\ncommitter %s\n"
            .formatted(author.formatHeader(), committer.formatHeader()));
    stream.writeData(description.message());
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
    String path = quotePath(change.path());
    switch (change.value()) {
      case null -> stream.writeText("D " + path + "\n");
      case TreeValue.Submodule(GitCommitId commit) ->
          stream.writeText("M 160000 " + commit + " " + path + "\n");
      case TreeValue.File(FileMode mode, BlobRef blob) -> {
        String gitMode =
            mode == FileMode.SYMLINK ? "120000" : mode == FileMode.EXECUTABLE ? "100755" : "100644";
        stream.writeText("M " + gitMode + " inline " + path + "\n");
        stream.writeData(blob);
      }
      case TreeValue.Directory _ ->
          throw new IllegalStateException("a changeset lists the directory " + path);
    }
  }

  /** Returns the C-style quoted form, in ASCII, of the path's original bytes. */
  private static String quotePath(RepositoryPath path) {
    StringJoiner quotedPath = new StringJoiner("/", "\"", "\"");
    for (String name : path.getComponents()) {
      StringBuilder quotedName = new StringBuilder();
      for (byte value : GitNames.unescapeName(name)) {
        if (value < ' ' || value == '"' || value == '\\' || value == 0x7f) {
          quotedName.append("\\%03o".formatted(Byte.toUnsignedInt(value)));
        } else {
          quotedName.append((char) value);
        }
      }
      quotedPath.add(quotedName);
    }
    return quotedPath.toString();
  }
}
