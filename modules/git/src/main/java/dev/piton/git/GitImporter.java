package dev.piton.git;

import dev.piton.api.Caller;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.git.CommitConverter.Conversion;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Appends a Git branch's first-parent history to main, starting after the last imported commit.
 *
 * <p>Four stages overlap: threads convert commits in any order, their objects upload in batches,
 * the calling thread lands batches of commits in order, each after its objects are durable, and the
 * previous batch is compared with Git.
 */
public final class GitImporter {
  static final int THREAD_COUNT = Math.min(Runtime.getRuntime().availableProcessors(), 16);

  static final int MAX_BATCH_COMMIT_COUNT = 512;

  /** Bounds the store's work for one request, which must not delay lands for long. */
  static final int MAX_BATCH_FILE_COUNT = 10_000;

  private static final int MAX_ATTEMPTS_WITHOUT_PROGRESS = 10;

  /** A store with a low disk delays an import while it seals a range, of up to 16 GiB. */
  private static final Duration SEALING_TIMEOUT = Duration.ofMinutes(15);

  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(200);

  private final GitSource git;
  private final Repository repository;
  private final Caller caller;
  private final Consumer<ImportProgress> listener;
  private final LongAdder contentBytes = new LongAdder();
  private final OmissionCounter omissions;
  private final MirrorCommits mirrorCommits;
  private final ImportedDrafts importedDrafts;
  private long importedCount;
  private long commitCount;
  private ChangesetId tip = Changeset.GENESIS_ID;
  private long sequence;

  /** The newest commit that this run has compared with main. */
  private volatile @Nullable ObjectId verifiedCommit;

  private GitImporter(
      GitSource git, Repository repository, Caller caller, Consumer<ImportProgress> listener) {
    this.git = git;
    this.repository = repository;
    this.caller = caller;
    this.listener = listener;
    this.omissions = new OmissionCounter(git);
    this.importedDrafts = new ImportedDrafts(repository, caller);
    this.mirrorCommits = new MirrorCommits(git, repository);
  }

  /**
   * Imports until main holds the branch's tip, and then the tags. After a failure main holds a
   * prefix of the history, and another call continues from there.
   *
   * @param caller needs the admin scope
   * @param listener called on the calling thread
   */
  public static ImportProgress importBranch(
      Path gitDirectory,
      String branch,
      Repository repository,
      Caller caller,
      Consumer<ImportProgress> listener)
      throws IOException, InterruptedException {
    return importBranches(gitDirectory, branch, List.of(), repository, caller, listener);
  }

  /** As {@link #importBranch}, and also imports {@code releaseBranches} under their names. */
  public static ImportProgress importBranches(
      Path gitDirectory,
      String branch,
      List<String> releaseBranches,
      Repository repository,
      Caller caller,
      Consumer<ImportProgress> listener)
      throws IOException, InterruptedException {
    try (GitSource git = GitSource.open(gitDirectory, 2 * THREAD_COUNT)) {
      List<GitSource.Branch> others = new ArrayList<>();
      for (String name : new LinkedHashSet<>(releaseBranches)) {
        others.add(git.resolveBranch(name));
        RefImporter.toBranchName(others.getLast());
      }
      return new GitImporter(git, repository, caller, listener)
          .importAndArchive(git.resolveBranch(branch), others);
    }
  }

  /** Git clients need the commits that are on main, also after a refusal of a later one. */
  private ImportProgress importAndArchive(
      GitSource.Branch branch, List<GitSource.Branch> releaseBranches)
      throws IOException, InterruptedException {
    omissions.countRefs(
        Stream.concat(Stream.of(branch), releaseBranches.stream())
            .map(GitSource.Branch::refName)
            .collect(Collectors.toSet()));
    try {
      importThrough(branch);
    } catch (PitonException e) {
      if (e.getCode() == ErrorCode.CONFLICT || e.getCode() == ErrorCode.INVALID_REQUEST) {
        try {
          archiveImports(null);
        } catch (IOException | RuntimeException archiveFailure) {
          e.addSuppressed(archiveFailure);
        }
      }
      throw e;
    }
    archiveImports(releaseBranches);
    return getProgress();
  }

  /** Then imports the tags and {@code releaseBranches}, unless that is null. */
  private void archiveImports(@Nullable List<GitSource.Branch> releaseBranches) throws IOException {
    ResumePoint main = ResumePoint.read(repository, Retries.sendRequest(repository::readMain));
    try (GitArchiver archiver = new GitArchiver(git, repository, caller, main.tip().sequence())) {
      long originalSequence = main.readOriginalSequence(repository);
      omissions.addCount(
          Omission.ORIGINAL_COMMITS,
          archiver.archiveImports(
              originalSequence, remainingCount -> listener.accept(getProgress(remainingCount))));
      if (releaseBranches != null) {
        new RefImporter(
                git, repository, caller, omissions, archiver, contentBytes, originalSequence)
            .importRefs(releaseBranches);
      }
    }
  }

  private void importThrough(GitSource.Branch branch) throws IOException, InterruptedException {

    int failedAttemptCount = 0;
    while (failedAttemptCount < MAX_ATTEMPTS_WITHOUT_PROGRESS) {
      ResumePoint resumePoint =
          ResumePoint.read(repository, Retries.sendRequest(repository::readMain));
      ObjectId lastCommit =
          resumePoint.lastCommit() == null
              ? null
              : ObjectId.fromString(resumePoint.lastCommit().hex());
      List<ObjectId> newCommits = git.listCommits(lastCommit, branch.tip());
      int restoredCount = mirrorCommits.countRestoredCommits(newCommits, resumePoint);
      ObjectId base = restoredCount == 0 ? lastCommit : newCommits.get(restoredCount - 1);
      List<ObjectId> commits = newCommits.subList(restoredCount, newCommits.size());
      long previousCount = importedCount;
      commitCount = importedCount + commits.size();
      tip = resumePoint.tip().changeset();
      sequence = resumePoint.tip().sequence();
      int count = mirrorCommits.countCommitsBeforeCarriedLands(commits);
      if (importCommits(base, restoredCount > 0, commits.subList(0, count), resumePoint)
          && count == commits.size()) {
        return;
      }
      failedAttemptCount = importedCount > previousCount ? 0 : failedAttemptCount + 1;
    }
    throw PitonException.overloaded(
        "main moved during each of " + failedAttemptCount + " attempts; pause other writers");
  }

  /**
   * Main has the files of {@code base}. Returns false if {@code resumePoint} is out of date:
   * another writer moved main, or a commit has substituted names.
   */
  private boolean importCommits(
      @Nullable ObjectId base,
      boolean hasExportedBase,
      List<ObjectId> commits,
      ResumePoint resumePoint)
      throws IOException, InterruptedException {
    try (ObjectUploader uploader = new ObjectUploader(repository, caller);
        ExecutorService fileExecutor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      BlobImporter blobs = new BlobImporter(git, repository, caller, uploader, contentBytes);
      CommitConverter converter =
          new CommitConverter(
              git,
              blobs,
              uploader,
              resumePoint,
              omissions,
              mirrorCommits,
              new SubstitutedFiles(repository, resumePoint),
              hasExportedBase,
              fileExecutor);
      ImportVerifier verifier =
          new ImportVerifier(
              git,
              repository,
              blobs,
              resumePoint,
              new UnverifiedPaths(resumePoint.landedPaths(), git.getLongNames()),
              fileExecutor);
      if (base != null && !Objects.equals(base, verifiedCommit)) {
        verifier.verifyResumption(base);
        verifiedCommit = base;
      }
      LandReconciler reconciler = new LandReconciler(repository, blobs, resumePoint);
      try (ConversionQueue conversions = new ConversionQueue(converter, commits);
          BackgroundCheck checks = new BackgroundCheck()) {
        try {
          return landCommits(conversions, converter, reconciler, verifier, checks);
        } catch (PitonException e) {
          checks.awaitCheck(); // A wrong tree explains a later refusal.
          throw e;
        }
      }
    } finally {
      git.closeReaders();
    }
  }

  private boolean landCommits(
      ConversionQueue conversions,
      CommitConverter converter,
      LandReconciler reconciler,
      ImportVerifier verifier,
      BackgroundCheck checks)
      throws IOException, InterruptedException {
    ResumePoint resumePoint = converter.resumePoint();
    while (conversions.hasNext()) {
      List<Conversion> batch = takeBatch(conversions, reconciler);
      // Only the first commit of a batch needs a check, so those before a conflict have landed.
      Conversion first = batch.getFirst();
      if (first.hasSubstitutedFiles() && sequence != resumePoint.tip().sequence()) {
        checks.awaitCheck();
        return false;
      }
      Set<RepositoryPath> appliedPaths =
          reconciler.reconcileCommit(first.source(), first.overlaps());
      if (!appliedPaths.isEmpty()) {
        batch.set(0, converter.convertCommit(first.source().id(), appliedPaths));
      }
      converter.uploader().flush();
      for (Conversion conversion : batch) {
        omissions.addCount(
            Omission.LANDS_OF_DRAFTS, importedDrafts.closeDrafts(conversion, sequence));
      }
      if (!landBatch(batch) || first.hasSubstitutedFiles()) {
        checks.awaitCheck();
        return false;
      }
      long lastSequence = sequence;
      checks.startCheck(() -> {
        verifier.verifyBatch(batch.stream().map(Conversion::source).toList(), lastSequence);
        verifiedCommit = batch.getLast().source().id();
      });
    }
    checks.awaitCheck();
    return true;
  }

  /** Waits for the next commit, and takes those behind it that are ready and fit. */
  private List<Conversion> takeBatch(ConversionQueue conversions, LandReconciler reconciler)
      throws IOException, InterruptedException {
    while (!Futures.awaitCompletion(conversions.getNext(), PROGRESS_INTERVAL)) {
      listener.accept(getProgress());
    }
    List<Conversion> batch = new ArrayList<>();
    Encoder encodedBatch = new Encoder();
    long fileCount = 0;
    do {
      Conversion conversion = Futures.awaitResult(conversions.getNext());
      ImportedCommit commit = conversion.commit();
      commit.writeTo(encodedBatch);
      fileCount += commit.files().getFileCount();
      if (!batch.isEmpty()
          && (!reconciler.isSettled(conversion.overlaps())
              || conversion.hasSubstitutedFiles()
              || batch.getFirst().hasSubstitutedFiles()
              || fileCount > MAX_BATCH_FILE_COUNT
              || encodedBatch.getSizeBytes() > LandRequest.OfImport.MAX_BATCH_BYTES / 2)) {
        break;
      }
      batch.add(conversion);
      conversions.removeNext();
    } while (batch.size() < MAX_BATCH_COMMIT_COUNT
        && conversions.hasNext()
        && conversions.getNext().state() == Future.State.SUCCESS);
    return batch;
  }

  private boolean landBatch(List<Conversion> batch) throws IOException {
    // The expected tip makes any repetition harmless, so the key only has to be unique.
    LandRequest request =
        new LandRequest.OfImport(
            "import-" + UUID.randomUUID(), tip, batch.stream().map(Conversion::commit).toList());
    LandResult result =
        Retries.sendRequest(
            () -> {
              LandResult attempt = repository.land(caller, request);
              if (attempt instanceof LandResult.Unknown unknown) {
                throw PitonException.unavailable(unknown.reason());
              }
              return attempt;
            },
            SEALING_TIMEOUT);
    if (!(result instanceof LandResult.Landed landed)) {
      return false;
    }
    tip = landed.changeset();
    sequence = landed.sequence();
    importedCount += batch.size();
    batch.forEach(conversion -> omissions.countCommit(conversion.source()));
    listener.accept(getProgress());
    return true;
  }

  private ImportProgress getProgress() {
    return getProgress(0);
  }

  private ImportProgress getProgress(long unarchivedCount) {
    return new ImportProgress(
        importedCount,
        commitCount,
        unarchivedCount,
        contentBytes.sum(),
        tip,
        sequence,
        omissions.getCounts());
  }
}
