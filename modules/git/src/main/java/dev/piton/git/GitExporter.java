package dev.piton.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.api.git.GitArchive;
import dev.piton.git.CommitWriter.Commit;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import dev.piton.model.git.ChangesetTrailer;
import dev.piton.model.git.GitId;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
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
  private final CommitWriter writer;
  private final LongNames longNames;
  private final boolean hasTrailers;
  private final long tipSequence;

  /** An export of one page reads it once for both of its passes. */
  private List<Changesets.Header> lastPage = List.of();

  /**
   * Where an export starts.
   *
   * @param carriedLands the commit that adds to an imported {@code parent} what landed before it
   * @param parentCandidates if {@code parent} was not imported, the commits of which it must be one
   */
  private record Start(
      long sequence,
      @Nullable GitCommitId parent,
      @Nullable Commit carriedLands,
      List<Commit> parentCandidates) {
    static final Start ROOT = new Start(0, null, null, List.of());
  }

  private GitExporter(
      Repository repository, OutputStream output, Listener listener, boolean hasTrailers)
      throws IOException {
    requireDone(output);
    // Not retried: no work is lost yet, and periodic exports would pile up during an outage.
    this.tipSequence = repository.readMain().sequence();
    this.hasTrailers = hasTrailers;
    this.listener = listener;
    this.repository = repository;
    this.stream = new FastImportStream(repository, output);
    this.longNames = new LongNames(repository, tipSequence);
    Set<RepositoryPath> substitutedPaths = new HashSet<>();
    this.writer =
        new CommitWriter(
            repository,
            stream,
            longNames,
            path -> {
              if (substitutedPaths.add(path)) {
                listener.onSubstituted(path);
              }
            },
            true);
  }

  /**
   * Makes Git reject the stream unless it is completed. Git accepts an empty one, so this precedes
   * everything that can fail. It may be repeated.
   */
  public static void requireDone(OutputStream output) throws IOException {
    output.write("feature done\n".getBytes(UTF_8));
    output.flush();
  }

  /** Exports through the tip at the start of the call. Git rejects a stream that is truncated. */
  public static void exportMain(Repository repository, OutputStream output, Listener listener)
      throws IOException {
    new GitExporter(repository, output, listener, false).writeHistory(Start.ROOT);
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
    GitExporter exporter = new GitExporter(repository, output, listener, true);
    exporter.writeHistory(exporter.findStart(after, parent));
  }

  private Start findStart(Revision after, @Nullable GitCommitId parent) throws IOException {
    if (parent != null && !CommitWriter.isValidSha1(parent)) {
      throw PitonException.invalidRequest("parent=" + parent + " is not a SHA-1 commit id");
    }
    ChangesetId imported =
        parent == null ? null : Changesets.findIfPresent(() -> repository.resolveGitCommit(parent));
    Changesets.Header base = resolveBase(after, imported);
    if (!base.changeset().isOnMain()) {
      throw PitonException.invalidRequest("after=" + after + " is a draft");
    }
    long sequence = base.changeset().getLandedSequence();
    if (imported != null && !imported.equals(base.id())) {
      throw PitonException.invalidRequest(
          "parent=%s was imported as sequence %d, so it does not hold the files of after=%d"
              .formatted(parent, readHeader(imported).changeset().sequence(), sequence));
    }
    if ((parent == null) != (sequence == 0)) {
      throw PitonException.invalidRequest(
          "after="
              + after
              + (parent == null ? " needs a parent commit" : " takes no parent commit"));
    }
    if (parent == null) {
      return Start.ROOT;
    }
    if (imported == null) {
      return new Start(sequence, parent, null, listExportedCommits(base));
    }
    Commit carried = findCarriedLands(base);
    return new Start(
        sequence, parent, carried == null || hasAllLands(parent, base) ? null : carried, List.of());
  }

  /**
   * A commit that was imported from this cluster's mirror has the earlier lands already. Another
   * commit for them would give every later one a different id than the Git remote does.
   */
  private boolean hasAllLands(GitCommitId commit, Changesets.Header header) throws IOException {
    return Retries.sendRequest(() -> GitArchive.FIND_EXACT_COMMIT.call(repository, header.id()))
        .filter(id -> id.equals(GitId.findValid(commit)))
        .isPresent();
  }

  /** An imported commit's trailer may name a changeset of another cluster, or of a lost history. */
  private Changesets.Header resolveBase(Revision after, @Nullable ChangesetId imported)
      throws IOException {
    try {
      return readHeader(Retries.sendRequest(() -> after.resolveId(repository)));
    } catch (PitonException e) {
      if (imported == null
          || e.getCode() != ErrorCode.NOT_FOUND
          || !(after instanceof Revision.Id)) {
        throw e;
      }
      return readHeader(imported);
    }
  }

  /** Returns null unless {@code header} was imported after a land. */
  private @Nullable Commit findCarriedLands(Changesets.Header header) throws IOException {
    if (header.changeset().description().gitCommit() == null) {
      return null;
    }
    ResumePoint resumePoint = ResumePoint.read(repository, Tip.of(header.id(), header.changeset()));
    List<RepositoryPath> landedPaths = List.copyOf(resumePoint.landedPaths());
    Map<RepositoryPath, TreeValue> values = resumePoint.readValues(repository, landedPaths);
    List<FileChange> files =
        landedPaths.stream()
            .filter(path -> !(values.get(path) instanceof TreeValue.Directory))
            .map(path -> new FileChange(path, values.get(path), null))
            .toList();
    return files.isEmpty()
        ? null
        : new Commit(header, true, ChangesetTrailer.describeCarriedLands(header.id()), files, null);
  }

  /** Returns every commit to which an export of any release may have written {@code header}. */
  private List<Commit> listExportedCommits(Changesets.Header header) throws IOException {
    Changeset changeset = header.changeset();
    String message = readMessage(header);
    String legacyMessage = ChangesetTrailer.appendLegacyTrailer(message, header.id());
    // Release 0.2.0 wrote carried lands into the commit of the next changeset.
    Commit previous = findCarriedLands(readHeader(requireNonNull(changeset.parent())));
    List<FileChange> previousFiles = previous == null ? List.of() : previous.carriedFiles();
    Commit carried = findCarriedLands(header);
    return Stream.of(
            new Commit(header, message),
            new Commit(header, ChangesetTrailer.appendTrailer(message, header.id())),
            new Commit(header, false, legacyMessage, previousFiles, changeset.files()),
            carried,
            // Up to 0.6.0, carried lands had the description of the imported commit.
            carried == null
                ? null
                : new Commit(header, false, legacyMessage, carried.carriedFiles(), null))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private void writeHistory(Start start) throws IOException {

    SubmoduleTrees.declareCommits(stream, listSubmoduleCommits(start));
    String parent = start.parent() == null ? null : start.parent().hex();
    if (parent != null && !start.parentCandidates().isEmpty() && start.sequence() < tipSequence) {
      writeParentCheck(start, parent);
    }
    if (start.carriedLands() != null) {
      writer.writeCommit(start.carriedLands(), 0, parent);
      parent = null;
    }
    ExportVerifier verifier = new ExportVerifier(repository);
    long sequence = start.sequence();
    while (sequence < tipSequence) {
      List<Changesets.Header> page = readHeaders(sequence);
      verifier.verifyPage(page);
      Function<Text, String> messages =
          Retries.sendRequest(() -> Changesets.prefetchMessages(repository, page));
      for (Changesets.Header header : page) {
        Changeset changeset = header.changeset();
        String text = Retries.sendRequest(() -> messages.apply(changeset.description().message()));
        String message = hasTrailers ? ChangesetTrailer.appendTrailer(text, header.id()) : text;
        writer.writeCommit(new Commit(header, message), 0, parent);
        parent = null;
        sequence = changeset.getLandedSequence();
        listener.onExported(sequence, tipSequence);
      }
    }
    stream.writeText("done\n");
    stream.flush();
  }

  /**
   * Makes Git stop, before it updates a ref, unless {@code parent} is one of the candidates. Each
   * is built again on the parent's parent and gets a note, whose path is its commit id. The rename
   * of an absent path is fatal. No ref reaches these commits.
   */
  private void writeParentCheck(Start start, String parent) throws IOException {

    int markCount = 0;
    for (boolean checksContent : List.of(true, false)) {
      CommitWriter candidateWriter =
          new CommitWriter(repository, stream, longNames, _ -> {}, checksContent);
      for (Commit candidate : start.parentCandidates()) {
        if (checksContent || !writer.hasOnlyOrdinaryPaths(candidate)) {
          candidateWriter.writeCommit(
              candidate, ++markCount, start.sequence() == 1 ? null : parent + "^");
          stream.writeText("reset refs/heads/main\n\n");
        }
      }
    }
    stream.startUnreachableCommit("Candidates for the parent of an export\n");
    for (int mark = 1; mark <= markCount; mark++) {
      stream.writeText("N inline :" + mark + "\n");
      stream.writeData("candidate\n");
    }
    stream.writeText("R " + parent + " parent\n");
    stream.finishUnreachableCommit();
  }

  private Changesets.Header readHeader(ChangesetId id) throws IOException {
    return new Changesets.Header(id, Retries.sendRequest(() -> repository.readChangeset(id)));
  }

  private String readMessage(Changesets.Header header) throws IOException {
    return Retries.sendRequest(
        () -> Blobs.readText(repository, header.changeset().description().message()));
  }

  private List<Changesets.Header> readHeaders(long afterSequence) throws IOException {
    if (!lastPage.isEmpty()
        && lastPage.getFirst().changeset().getLandedSequence() == afterSequence + 1) {
      return lastPage;
    }
    HistoryQuery query =
        new HistoryQuery(
            List.of(RepositoryPath.ROOT), afterSequence, tipSequence, false, PAGE_SIZE);
    lastPage = Changesets.readHistory(repository, query);
    return lastPage;
  }

  private Set<GitCommitId> listSubmoduleCommits(Start start) throws IOException {
    Set<GitCommitId> commits = new LinkedHashSet<>();
    Consumer<FileChange> collector =
        file -> {
          if (file.value() instanceof TreeValue.Submodule(GitCommitId commit)
              && CommitWriter.isValidSha1(commit)) {
            commits.add(commit);
          }
        };
    long sequence = start.sequence();
    while (sequence < tipSequence) {
      for (Changesets.Header header : readHeaders(sequence)) {
        writer.visitFiles(new Commit(header, ""), collector::accept);
        sequence = header.changeset().getLandedSequence();
      }
    }
    if (start.carriedLands() != null) {
      writer.visitFiles(start.carriedLands(), collector::accept);
    }
    for (Commit candidate : start.parentCandidates()) {
      writer.visitFiles(candidate, collector::accept);
    }
    return commits;
  }
}
