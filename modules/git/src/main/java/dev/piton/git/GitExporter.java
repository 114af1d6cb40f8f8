package dev.piton.git;

import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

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

  private final boolean hasTrailers;

  /** The parent of the next commit, until that is written. */
  private @Nullable GitCommitId pendingParent;

  /** The files in which {@code pendingParent} may differ from the parent changeset. */
  private List<FileChange> pendingFiles = List.of();

  /** An export of one page reads it once for both of its passes. */
  private List<Changesets.Header> lastPage = List.of();

  private GitExporter(
      Repository repository, OutputStream output, Listener listener, boolean hasTrailers) {
    this.hasTrailers = hasTrailers;
    this.listener = listener;
    this.repository = repository;
    this.stream = new FastImportStream(repository, output);
  }

  /** Exports through the tip at the start of the call. Git rejects a stream that is truncated. */
  public static void exportMain(Repository repository, OutputStream output, Listener listener)
      throws IOException {
    new GitExporter(repository, output, listener, false).writeHistory(0);
  }

  /**
   * As {@link #exportMain}, but only the changesets that follow {@code after}, on top of {@code
   * parent} and each with a {@code Piton-Changeset} trailer. The same arguments give the same
   * commits.
   *
   * @param parent the commit from which {@code after} was imported, or to which it was exported;
   *     null only for sequence 0
   */
  public static void exportAfter(
      Repository repository,
      Revision after,
      @Nullable GitCommitId parent,
      OutputStream output,
      Listener listener)
      throws IOException {
    ChangesetId baseId = after.resolveId(repository);
    Changeset base = repository.readChangeset(baseId);
    if (base.isDraft()) {
      throw PitonException.invalidRequest("after=" + after + " is a draft");
    }
    if (parent == null && base.getLandedSequence() > 0) {
      throw PitonException.invalidRequest("after=" + after + " needs a parent commit");
    }
    GitExporter exporter = new GitExporter(repository, output, listener, true);
    if (parent != null) {
      exporter.startFromParent(parent, Tip.of(baseId, base));
    }
    exporter.writeHistory(base.getLandedSequence());
  }

  private void startFromParent(GitCommitId parent, Tip base) throws IOException {
    if (!isValidSha1(parent)) {
      throw PitonException.invalidRequest("parent=" + parent + " is not a SHA-1 commit id");
    }
    pendingParent = parent;
    ChangesetId imported = Changesets.findIfPresent(() -> repository.resolveGitCommit(parent));
    if (imported == null) {
      return;
    }
    if (!imported.equals(base.changeset())) {
      throw PitonException.invalidRequest(
          "parent=%s was imported as sequence %d, so it does not hold the files of after=%d"
              .formatted(parent, repository.readChangeset(imported).sequence(), base.sequence()));
    }
    // An imported commit lacks whatever landed before it, so the first new commit adds that.
    ResumePoint resumePoint = ResumePoint.read(repository, base);
    List<RepositoryPath> landedPaths = List.copyOf(resumePoint.landedPaths());
    Map<RepositoryPath, TreeValue> values = resumePoint.readValues(repository, landedPaths);
    pendingFiles =
        landedPaths.stream()
            .filter(path -> !(values.get(path) instanceof TreeValue.Directory))
            .map(path -> new FileChange(path, values.get(path), null))
            .toList();
  }

  private void writeHistory(long afterSequence) throws IOException {
    long tipSequence = repository.readMain().sequence();
    stream.writeText("feature done\n");
    SubmoduleTrees.declareCommits(stream, listSubmoduleCommits(afterSequence, tipSequence));
    long sequence = afterSequence;
    while (sequence < tipSequence) {
      List<Changesets.Header> page = readHeaders(sequence, tipSequence);
      Function<Text, String> messages =
          Retries.sendRequest(() -> Changesets.prefetchMessages(repository, page));
      for (Changesets.Header header : page) {
        Changeset changeset = header.changeset();
        String message =
            Retries.sendRequest(() -> messages.apply(changeset.description().message()));
        writeCommit(
            changeset,
            hasTrailers ? ChangesetTrailer.appendTrailer(message, header.id()) : message);
        sequence = changeset.getLandedSequence();
        listener.onExported(sequence, tipSequence);
      }
    }
    stream.writeText("done\n");
    stream.flush();
  }

  private List<Changesets.Header> readHeaders(long afterSequence, long tipSequence)
      throws IOException {
    if (!lastPage.isEmpty()
        && lastPage.getFirst().changeset().getLandedSequence() == afterSequence + 1) {
      return lastPage;
    }
    HistoryQuery query =
        new HistoryQuery(
            List.of(RepositoryPath.ROOT), afterSequence, tipSequence, false, PAGE_SIZE);
    lastPage = Retries.sendRequest(() -> Changesets.readHistory(repository, query));
    return lastPage;
  }

  private Set<GitCommitId> listSubmoduleCommits(long afterSequence, long tipSequence)
      throws IOException {
    Set<GitCommitId> commits = new LinkedHashSet<>();
    Consumer<FileChange> collector =
        file -> {
          if (file.value() instanceof TreeValue.Submodule(GitCommitId commit)
              && isValidSha1(commit)) {
            commits.add(commit);
          }
        };
    long sequence = afterSequence;
    while (sequence < tipSequence) {
      for (Changesets.Header header : readHeaders(sequence, tipSequence)) {
        header.changeset().files().iterateFiles(this::readPage).forEachRemaining(collector);
        sequence = header.changeset().getLandedSequence();
      }
    }
    if (afterSequence < tipSequence) {
      pendingFiles.forEach(collector);
    }
    return commits;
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
    if (pendingParent != null) {
      stream.writeText("from " + pendingParent + "\n");
      for (FileChange file : pendingFiles) {
        writeFile(file);
      }
      pendingParent = null;
    }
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
          SubmoduleTrees.writeEntry(stream, commit, spelling);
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
