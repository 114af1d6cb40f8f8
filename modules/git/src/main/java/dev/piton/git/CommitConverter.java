package dev.piton.git;

import static java.util.Objects.requireNonNull;

import dev.piton.api.ImportedCommit;
import dev.piton.git.GitTreeDiff.Difference;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileListWriter;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.Utf8;
import dev.piton.model.git.ChangesetTrailer;
import dev.piton.model.git.GitIdentity;
import dev.piton.model.git.GitMapping;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Turns one Git commit into an {@link ImportedCommit} and queues its objects for upload. Commits
 * are independent of each other, so they convert in parallel. Thread-safe.
 *
 * @param hasExportedBase whether main has the files of an exported commit, landed ones included
 * @param fileExecutor converts the files of a large commit; its tasks never wait for other tasks
 */
record CommitConverter(
    GitSource git,
    BlobImporter blobs,
    ObjectUploader uploader,
    ResumePoint resumePoint,
    OmissionCounter omissions,
    MirrorCommits mirrorCommits,
    SubstitutedFiles substitutedFiles,
    boolean hasExportedBase,
    ExecutorService fileExecutor) {
  /**
   * The files of one task. A task for each file costs more in thread wakeups than a small file's
   * conversion, and scatters related files over the threads' delta base caches.
   */
  private static final int GROUP_FILE_COUNT = 128;

  private static final int MAX_PENDING_GROUP_COUNT = 32;

  /**
   * A converted commit.
   *
   * @param overlaps its files that are at, above or under a landed path
   */
  record Conversion(GitCommit source, ImportedCommit commit, List<Difference> overlaps) {
    /** Such a conversion is valid only directly on the tip of the converter's resume point. */
    boolean hasSubstitutedFiles() {
      return commit.description().extensions().containsKey(ResumePoint.SUBSTITUTED_EXTENSION);
    }
  }

  /** Leaves out {@code appliedPaths}, at which main already equals the commit. */
  Conversion convertCommit(ObjectId id, Set<RepositoryPath> appliedPaths) throws IOException {
    try {
      GitCommit commit = git.readCommit(id);
      mirrorCommits.checkNotMirrored(commit);
      ObjectId parentTree =
          commit.parents().isEmpty() ? null : git.readTreeId(commit.parents().getFirst());
      Map<String, byte[]> longNames = new HashMap<>();
      GitTreeDiff diff = new GitTreeDiff(git, parentTree, commit.tree(), omissions, longNames);
      boolean followsExport = hasExportedBase || resumePoint.followsExport();
      List<Difference> restored =
          !followsExport && ChangesetTrailer.findChangeset(commit.message()) == null
              ? null
              : substitutedFiles.restorePaths(diff);
      FileListBuilder builder = new FileListBuilder(diff, appliedPaths);
      FileList files = builder.buildList(restored);
      if (!hasExportedBase && mirrorCommits.isFirstMirrorCommit(commit)) {
        addUnchangedLandedFiles(diff, builder.overlaps);
      }
      Map<String, String> extensions = LongNames.createExtensions(longNames);
      if (followsExport) {
        extensions.put(ResumePoint.FOLLOWS_EXPORT_EXTENSION, "");
      }
      if (restored != null) {
        extensions.put(ResumePoint.SUBSTITUTED_EXTENSION, "");
      }
      return new Conversion(
          commit, new ImportedCommit(describeCommit(commit, extensions), files), builder.overlaps);
    } catch (PitonException e) {
      throw new PitonException(e.getCode(), "commit " + id.name() + ": " + e.getMessage(), e);
    } catch (MissingObjectException e) {
      throw new IOException(
          "commit %s: the Git repository lacks object %s; import from a complete clone"
              .formatted(id.name(), e.getObjectId().name()),
          e);
    }
  }

  /**
   * The first commit of a mirror has every landed file, but shows no difference where a lost land
   * undid a surviving one.
   */
  private void addUnchangedLandedFiles(GitTreeDiff diff, List<Difference> overlaps)
      throws IOException {
    Set<RepositoryPath> changedPaths =
        overlaps.stream().map(Difference::path).collect(Collectors.toSet());
    for (RepositoryPath path : resumePoint.landedPaths()) {
      if (!changedPaths.contains(path)) {
        GitFile file = diff.findFile(diff.oldTree(), path);
        overlaps.add(new Difference(path, file, file));
      }
    }
  }

  private Description describeCommit(GitCommit commit, Map<String, String> fileExtensions) {
    Map<String, String> extensions = new HashMap<>(resumePoint.getExtensions());
    extensions.putAll(fileExtensions);
    extensions.put(ResumePoint.REPLACEMENTS_EXTENSION, git.getReplacementsDigest());
    GitIdentity author = GitIdentity.parse(commit.authorHeader().strip());
    String authorHeader = GitIdentity.repairHeader(commit.authorHeader());
    String committerHeader = GitIdentity.repairHeader(commit.committerHeader());
    if (!authorHeader.equals(author.formatHeader())) {
      extensions.put(GitIdentity.AUTHOR_EXTENSION, checkHeaderLength("author", authorHeader));
    }
    if (!committerHeader.equals(authorHeader)) {
      extensions.put(
          GitIdentity.COMMITTER_EXTENSION, checkHeaderLength("committer", committerHeader));
    }
    if (commit.encoding().isDeclaredUtf8()) {
      extensions.put(GitMapping.ENCODING_EXTENSION, requireNonNull(commit.encoding().name()));
    }
    return new Description(
        author.person(),
        /* subject= */ "",
        author.time(),
        Text.create(fitMessage(commit.message()), uploader::addObject),
        new GitCommitId(commit.id().name()),
        /* draft= */ null,
        Text.empty(),
        extensions);
  }

  /** A mirror's message that is too long loses what the export added: U+FFFD and the trailer. */
  private static String fitMessage(String message) {
    String fitted =
        isTooLong(message) && ChangesetTrailer.findChangeset(message) != null
            ? message.replace('\ufffd', '\0')
            : message;
    if (isTooLong(fitted)) {
      fitted = ChangesetTrailer.removeTrailer(fitted);
    }
    Limits.checkLimit(
        "message length_bytes", Utf8.countBytes("message", fitted), Limits.MAX_MESSAGE_BYTES);
    return fitted;
  }

  private static boolean isTooLong(String message) {
    return Utf8.countBytes("message", message) > Limits.MAX_MESSAGE_BYTES;
  }

  private static String checkHeaderLength(String name, String header) {
    Limits.checkLimit(
        name + " length_bytes", Utf8.countBytes(name, header), Limits.MAX_AUTHOR_BYTES);
    return header;
  }

  private List<FileChange> convertFiles(
      List<Difference> differences, @Nullable Map<RepositoryPath, RepositoryPath> renames)
      throws IOException {
    List<FileChange> files = new ArrayList<>(differences.size());
    for (Difference difference : differences) {
      files.add(convertFile(difference, difference.oldFile() == null ? renames : null));
    }
    return files;
  }

  private FileChange convertFile(
      Difference difference, @Nullable Map<RepositoryPath, RepositoryPath> renames)
      throws IOException {
    RepositoryPath path = difference.path();
    GitFile file = difference.newFile();
    if (file == null) {
      return new FileChange(path, null, null);
    }
    BlobImporter.ImportedFile imported = blobs.importFile(file);
    omissions.countFile(path, file, imported.isLfsPointer());
    if (file.mode() == FileMode.SUBMODULE) {
      return new FileChange(path, imported.value(), null);
    }
    RepositoryPath source = renames == null ? null : renames.get(path);
    return new FileChange(
        path, imported.value(), source == null ? null : new FileChange.CopySource(source, null));
  }

  /** Holds a bounded number of a commit's files at a time, however many it has. */
  private final class FileListBuilder {
    private final GitTreeDiff diff;
    private final Set<RepositoryPath> appliedPaths;
    private final List<Difference> overlaps = new ArrayList<>();

    private final FileListWriter writer = new FileListWriter(uploader::addObject);
    private final Deque<Future<List<FileChange>>> pendingGroups = new ArrayDeque<>();
    private List<Difference> group = new ArrayList<>();
    private @Nullable Map<RepositoryPath, RepositoryPath> renameSources;

    FileListBuilder(GitTreeDiff diff, Set<RepositoryPath> appliedPaths) {
      this.diff = diff;
      this.appliedPaths = appliedPaths;
    }

    /** {@code restored}, unless it is null, replaces the differences of the commit. */
    FileList buildList(@Nullable List<Difference> restored) throws IOException {
      if (restored == null) {
        diff.visitDifferences(this::addDifference);
      } else {
        renameSources = new HashMap<>(RenameSources.findSources(diff));
        renameSources
            .values()
            .retainAll(
                restored.stream()
                    .filter(difference -> difference.newFile() == null)
                    .map(Difference::path)
                    .collect(Collectors.toSet()));
        for (Difference difference : restored) {
          addDifference(difference);
        }
      }
      List<FileChange> lastGroup = convertFiles(group, renameSources);
      writePendingGroups(0);
      lastGroup.forEach(this::writeFile);
      return writer.finishList();
    }

    private void addDifference(Difference difference) throws IOException {
      if (appliedPaths.contains(difference.path())) {
        return;
      }
      if (!resumePoint.findLandedOverlaps(difference.path()).isEmpty()) {
        overlaps.add(difference);
      }
      // Collecting the sources costs a second diff, so only a commit that adds a file pays for it.
      if (difference.oldFile() == null && renameSources == null) {
        renameSources = RenameSources.findSources(diff);
      }
      group.add(difference);
      if (group.size() == GROUP_FILE_COUNT) {
        List<Difference> fullGroup = group;
        Map<RepositoryPath, RepositoryPath> renames = renameSources;
        group = new ArrayList<>();
        pendingGroups.add(fileExecutor.submit(() -> convertFiles(fullGroup, renames)));
        writePendingGroups(MAX_PENDING_GROUP_COUNT);
      }
    }

    private void writePendingGroups(int remainingCount) throws IOException {
      while (pendingGroups.size() > remainingCount) {
        Futures.awaitResult(pendingGroups.removeFirst()).forEach(this::writeFile);
      }
    }

    /** A copy source that a land has already deleted is not in the changeset's parent. */
    private void writeFile(FileChange file) {
      boolean isSourceAbsent =
          file.copySource() != null && appliedPaths.contains(file.copySource().path());
      writer.addFile(isSourceAbsent ? new FileChange(file.path(), file.value(), null) : file);
    }
  }
}
