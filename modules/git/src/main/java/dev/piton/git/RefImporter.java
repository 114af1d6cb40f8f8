package dev.piton.git;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.GitObject;
import dev.piton.api.LandRequest;
import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.git.CommitConverter.Conversion;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.GitCommitId;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTag;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.query.read.OffMainHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import org.eclipse.jgit.errors.IncorrectObjectTypeException;
import org.eclipse.jgit.errors.LargeObjectException;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.jspecify.annotations.Nullable;

/**
 * Imports tags and chosen branches, after main. The first-parent commits of a ref that main lacks
 * become changesets off main. It keeps no state, so any later run continues. Not thread-safe.
 */
final class RefImporter {
  private static final int MAX_BATCH_COMMIT_COUNT = 128;
  private static final int MAX_CONCURRENT_LOOKUP_COUNT = 16;

  private final GitSource git;
  private final Repository repository;
  private final Caller caller;
  private final OmissionCounter omissions;
  private final GitArchiver archiver;
  private final LongAdder contentBytes;
  private final long originalSequence;

  /** The changeset of each commit that was looked up or imported; empty if it has none. */
  private final Map<ObjectId, Optional<ChangesetId>> changesets = new HashMap<>();

  private final Set<ObjectId> unarchivedCommits = new HashSet<>();

  /** Main has the original commits through {@code originalSequence}, and no land among them. */
  RefImporter(
      GitSource git,
      Repository repository,
      Caller caller,
      OmissionCounter omissions,
      GitArchiver archiver,
      LongAdder contentBytes,
      long originalSequence) {
    this.git = git;
    this.repository = repository;
    this.caller = caller;
    this.omissions = omissions;
    this.archiver = archiver;
    this.contentBytes = contentBytes;
    this.originalSequence = originalSequence;
  }

  /** Throws for a branch that cannot be imported, and counts such a tag as an omission. */
  void importRefs(List<GitSource.Branch> branches) throws IOException {
    SortedMap<String, ObjectId> tags = git.listTags();
    if (branches.isEmpty() && tags.isEmpty()) {
      return;
    }
    Map<RefName, Ref> refs = new HashMap<>();
    Retries.sendRequest(() -> RefService.listRefs(repository, ""))
        .forEach(ref -> refs.put(ref.name(), ref));
    for (GitSource.Branch branch : branches) {
      RefName name = toBranchName(branch);
      Ref ref = refs.get(name);
      if (ref == null) {
        createRef(new RefService.Creation(name, importCommit(branch.tip())));
      } else {
        advanceBranch(ref, branch.tip());
      }
    }
    importLongestHistories(tags, refs.keySet());
    for (Map.Entry<String, ObjectId> tag : tags.entrySet()) {
      if (!runForTag(
          () -> {
            RefName name = createName(RefName.Kind.TAG, tag.getKey());
            importTag(name, tag.getValue(), refs.get(name));
          })) {
        omissions.addCount(Omission.TAGS, 1);
      }
    }
  }

  /** A part of a tag's import. */
  @FunctionalInterface
  private interface TagStep {
    void runStep() throws IOException;
  }

  /** Returns false if the tag cannot be imported. */
  private static boolean runForTag(TagStep step) throws IOException {
    try {
      step.runStep();
      return true;
    } catch (PitonException e) {
      if (e.getCode().isTransient()
          || e.getCode() == ErrorCode.FORBIDDEN
          || e.getCode() == ErrorCode.UNAUTHENTICATED) {
        throw e;
      }
      return false;
    } catch (MissingObjectException | IncorrectObjectTypeException | LargeObjectException _) {
      return false;
    }
  }

  /**
   * The last tag of a release branch brings the commits of all its earlier tags in full batches. A
   * failure here recurs, and is counted, in the import of each tag that it concerns.
   */
  private void importLongestHistories(SortedMap<String, ObjectId> tags, Set<RefName> existingNames)
      throws IOException {
    Map<ObjectId, Integer> lengths = new LinkedHashMap<>();
    for (Map.Entry<String, ObjectId> tag : tags.entrySet()) {
      runForTag(() -> {
        if (!existingNames.contains(createName(RefName.Kind.TAG, tag.getKey()))) {
          ObjectId commit = getTarget(tag.getValue(), readAnnotation(tag.getValue()));
          lengths.put(commit, listNewCommits(commit).commits().size());
        }
      });
    }
    List<ObjectId> tips =
        lengths.keySet().stream().sorted(Comparator.comparing(lengths::get).reversed()).toList();
    for (ObjectId tip : tips) {
      runForTag(() -> storeHistory(tip));
    }
    for (ObjectId tip : tips) {
      runForTag(() -> archiveHistory(tip));
    }
  }

  private byte[] readAnnotation(ObjectId id) throws IOException {
    ObjectLoader object = git.openOriginal(id);
    return object.getType() == Constants.OBJ_TAG
        ? object.getCachedBytes(RefService.MAX_ANNOTATION_BYTES)
        : new byte[0];
  }

  private static ObjectId getTarget(ObjectId id, byte[] annotation) {
    return annotation.length == 0
        ? id
        : ObjectId.fromRaw(GitTag.parse(annotation).commit().toBytes());
  }

  /** A remote-tracking branch is imported without the name of its remote. */
  static RefName toBranchName(GitSource.Branch branch) {
    return createName(
        RefName.Kind.BRANCH, branch.refName().replaceFirst("^refs/(?:remotes/[^/]+|[^/]+)/", ""));
  }

  /**
   * JGit replaces the bytes that are not UTF-8, and the result would be another, permanent name.
   */
  private static RefName createName(RefName.Kind kind, String decodedName) {
    RefName name = new RefName(kind, decodedName);
    if (decodedName.contains("\ufffd")) {
      throw PitonException.invalidRequest(name.describe() + " is not UTF-8");
    }
    return name;
  }

  private void importTag(RefName name, ObjectId id, @Nullable Ref existing) throws IOException {
    if (existing != null
        && existing.annotation() != null
        && existing.annotation().id().toString().equals(id.name())) {
      return;
    }
    byte[] annotation = readAnnotation(id);
    ObjectId commit = getTarget(id, annotation);
    if (existing != null) {
      Changeset tagged = readChangeset(existing.changeset());
      // An equal annotation has returned above.
      if (!commit.equals(findCommit(tagged))
          || existing.annotation() != null
          || (annotation.length > 0 && isOriginal(tagged))) {
        throw new PitonException(ErrorCode.CONFLICT, name.describe() + " has moved");
      }
      return;
    }
    ChangesetId changeset = importCommit(commit);
    boolean isOriginal = isOriginal(readChangeset(changeset));
    createRef(new RefService.Creation(name, changeset, isOriginal ? annotation : new byte[0]));
    omissions.addCount(Omission.TAG_ANNOTATIONS, isOriginal || annotation.length == 0 ? 0 : 1);
  }

  /** Git clients get a later commit under another id than its annotation names. */
  private boolean isOriginal(Changeset changeset) {
    Long sequence = changeset.sequence();
    return sequence == null || sequence <= originalSequence;
  }

  private void createRef(RefService.Creation creation) throws IOException {
    Retries.sendRequest(() -> RefService.CREATE.call(repository, caller, creation));
  }

  /** Returns the changeset of {@code tip}, and first imports what is missing of its history. */
  private ChangesetId importCommit(ObjectId tip) throws IOException {
    ChangesetId changeset = storeHistory(tip);
    archiveHistory(tip);
    return changeset;
  }

  private ChangesetId storeHistory(ObjectId tip) throws IOException {
    NewCommits history = listNewCommits(tip);
    return importCommits(history.base(), history.commits(), null);
  }

  /**
   * Every commit that a ref reaches must be in the archive before a Git client lists the ref. Once
   * its changeset is stored, the archive needs no copy of its trees.
   */
  private void archiveHistory(ObjectId tip) throws IOException {
    List<ObjectId> commits = new ArrayList<>();
    for (ObjectId id = tip;
        id != null && unarchivedCommits.contains(id);
        id = readFirstParent(id)) {
      commits.add(id);
    }
    archiveCommits(commits.reversed());
    commits.forEach(unarchivedCommits::remove);
  }

  private void archiveCommits(List<ObjectId> commits) throws IOException {
    if (!commits.isEmpty()) {
      archiver.archiveCommits(
          commits.stream()
              .map(commit ->
                  new GitArchiver.Target(GitId.parse(commit.name()), GitObject.Commit.OFF_MAIN))
              .toList(),
          false);
    }
  }

  /** The first parents that have no changeset yet, oldest first, and the changeset before them. */
  private record NewCommits(ChangesetId base, List<ObjectId> commits) {}

  private NewCommits listNewCommits(ObjectId tip) throws IOException {
    List<ObjectId> commits = new ArrayList<>();
    for (ObjectId id = tip; id != null; id = readFirstParent(id)) {
      if (!changesets.containsKey(id)) {
        loadChangesets(id, Math.clamp(commits.size(), 1, MAX_CONCURRENT_LOOKUP_COUNT));
      }
      ChangesetId base = requireNonNull(changesets.get(id)).orElse(null);
      if (base != null) {
        return new NewCommits(base, commits.reversed());
      }
      commits.add(id);
      Limits.checkLimit(
          "commit count off main of " + tip.name(), commits.size(), Limits.MAX_BRANCH_LENGTH);
    }
    return new NewCommits(Changeset.GENESIS_ID, commits.reversed());
  }

  private void advanceBranch(Ref branch, ObjectId tip) throws IOException {
    OffMainHistory history =
        Retries.sendRequest(() -> OffMainHistory.readHistory(repository, branch.changeset()));
    List<Header> headers = new ArrayList<>(List.of(history.fork()));
    headers.addAll(history.changesets());
    ObjectId last = null;
    for (Header header : headers) {
      last = findCommit(header.changeset());
      if (last != null) {
        changesets.put(last, Optional.of(header.id()));
      }
    }
    List<ObjectId> commits = new ArrayList<>();
    for (ObjectId id = tip; last == null || !last.equals(id); id = readFirstParent(id)) {
      if (last == null || id == null || commits.size() == Limits.MAX_BRANCH_LENGTH) {
        throw new PitonException(
            ErrorCode.CONFLICT,
            "%s is at changeset=%s, which was landed in Piton or is not among the last %d first parents of commit %s"
                .formatted(
                    branch.name().describe(),
                    branch.changeset(),
                    Limits.MAX_BRANCH_LENGTH,
                    tip.name()));
      }
      commits.add(id);
    }
    importCommits(branch.changeset(), commits.reversed(), branch.name().name());
  }

  private ChangesetId importCommits(
      ChangesetId base, List<ObjectId> commits, @Nullable String branch) throws IOException {
    if (commits.isEmpty()) {
      return base;
    }
    Long forkSequence = readChangeset(base).sequence();
    if (forkSequence != null && forkSequence > originalSequence) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "commit %s leaves main after its first land, so its files would include that land"
              .formatted(commits.getFirst().name()));
    }
    if (branch != null) {
      archiveCommits(commits); // Each batch moves the branch.
    }
    ResumePoint start = ResumePoint.read(repository, Tip.GENESIS);
    try (ObjectUploader uploader = new ObjectUploader(repository, caller);
        ExecutorService fileExecutor = Executors.newFixedThreadPool(GitImporter.THREAD_COUNT)) {
      BlobImporter blobs = new BlobImporter(git, repository, caller, uploader, contentBytes);
      CommitConverter converter =
          new CommitConverter(
              git,
              blobs,
              uploader,
              start,
              omissions,
              new MirrorCommits(git, repository),
              new SubstitutedFiles(repository, start),
              false,
              fileExecutor);
      ImportVerifier verifier =
          new ImportVerifier(
              git,
              repository,
              blobs,
              start,
              new UnverifiedPaths(start.landedPaths(), git.getLongNames()),
              fileExecutor);
      ChangesetId top = base;
      try (ConversionQueue conversions = new ConversionQueue(converter, commits);
          BackgroundCheck checks = new BackgroundCheck()) {
        try {
          while (conversions.hasNext()) {
            List<Conversion> batch = convertBatch(conversions);
            uploader.flush();
            RefService.Import request =
                new RefService.Import(top, batch.stream().map(Conversion::commit).toList(), null);
            List<ChangesetId> ids =
                Retries.sendRequest(() -> RefService.IMPORT.call(repository, caller, request));
            checks.startCheck(() -> acceptBatch(request, batch, ids, verifier, branch));
            top = ids.getLast();
          }
        } finally {
          checks.awaitCheck();
        }
      }
      return top;
    } finally {
      git.closeReaders();
    }
  }

  private static List<Conversion> convertBatch(ConversionQueue commits) throws IOException {
    List<Conversion> batch = new ArrayList<>();
    Encoder encoded = new Encoder();
    for (long fileCount = 0;
        commits.hasNext()
            && batch.size() < MAX_BATCH_COMMIT_COUNT
            && fileCount < GitImporter.MAX_BATCH_FILE_COUNT
            && encoded.getSizeBytes() < LandRequest.OfImport.MAX_BATCH_BYTES / 2;
        fileCount += batch.getLast().commit().files().getFileCount()) {
      Conversion conversion = Futures.awaitResult(commits.getNext());
      commits.removeNext();
      if (conversion.hasSubstitutedFiles()) {
        throw PitonException.invalidRequest(
            "commit " + conversion.source().id().name() + " has names that an export substituted");
      }
      conversion.commit().writeTo(encoded);
      batch.add(conversion);
    }
    return batch;
  }

  /** A branch moves only to changesets whose trees have been compared with their commits'. */
  private void acceptBatch(
      RefService.Import request,
      List<Conversion> batch,
      List<ChangesetId> ids,
      ImportVerifier verifier,
      @Nullable String branch)
      throws IOException {
    List<TreeId> roots = new ArrayList<>(List.of(readChangeset(request.base()).root()));
    Map<Object, TreeId> rootsById = new HashMap<>();
    for (StoredObject object : Retries.sendRequest(() -> repository.readObjects(ids))) {
      rootsById.put(object.id(), Changeset.decode(object).root());
    }
    ids.forEach(id -> roots.add(requireNonNull(rootsById.get(id))));
    verifier.verifyCommits(batch.stream().map(Conversion::source).toList(), roots);
    if (branch != null) {
      Retries.sendRequest(() ->
          RefService.IMPORT.call(
              repository,
              caller,
              new RefService.Import(request.base(), request.commits(), branch)));
    }
    for (int index = 0; index < ids.size(); index++) {
      changesets.put(batch.get(index).source().id(), Optional.of(ids.get(index)));
      if (branch == null) {
        unarchivedCommits.add(batch.get(index).source().id());
      }
    }
  }

  /** Looks up {@code top} and its first parents concurrently, at most {@code maxCount} commits. */
  private void loadChangesets(ObjectId top, int maxCount) throws IOException {
    Map<ObjectId, Future<Optional<ChangesetId>>> lookups = new HashMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (ObjectId id = top; id != null && !changesets.containsKey(id); ) {
        GitCommitId commit = new GitCommitId(id.name());
        lookups.put(
            id,
            executor.submit(() ->
                Optional.ofNullable(
                    Changesets.findIfPresent(() -> repository.resolveGitCommit(commit)))));
        id = lookups.size() < maxCount ? readFirstParent(id) : null;
      }
    }
    for (Map.Entry<ObjectId, Future<Optional<ChangesetId>>> lookup : lookups.entrySet()) {
      changesets.put(lookup.getKey(), Futures.awaitResult(lookup.getValue()));
    }
  }

  private @Nullable ObjectId readFirstParent(ObjectId commit) throws IOException {
    return git.readParents(commit).stream().findFirst().orElse(null);
  }

  private Changeset readChangeset(ChangesetId id) throws IOException {
    return Retries.sendRequest(() -> repository.readChangeset(id));
  }

  private static @Nullable ObjectId findCommit(Changeset changeset) {
    GitCommitId commit = changeset.description().gitCommit();
    return commit == null ? null : ObjectId.fromString(commit.hex());
  }
}
