package dev.piton.git;

import dev.piton.api.Repository;
import dev.piton.model.BlobRef;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.GitContentRule;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.Tree;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitMapping;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the commits of an export, with their files. Not thread-safe. */
final class CommitWriter {
  /**
   * A commit with the tree of a changeset.
   *
   * @param isNeutral whether Piton is the author and the committer, and not the changeset's
   * @param carriedFiles the files in which the parent commit may differ from its own changeset
   * @param files the changeset's files, or null if the parent commit has them
   */
  record Commit(
      Changesets.Header header,
      boolean isNeutral,
      String message,
      List<FileChange> carriedFiles,
      @Nullable FileList files) {
    Commit(Changesets.Header header, String message) {
      this(header, false, message, List.of(), header.changeset().files());
    }
  }

  interface FileVisitor {
    void visitFile(FileChange file) throws IOException;
  }

  private final Repository repository;
  private final FastImportStream stream;
  private final LongNames longNames;
  private final Consumer<RepositoryPath> substitutionListener;

  /**
   * False only to reproduce a commit of release 0.2.0, which checked neither content nor aliases.
   */
  private final boolean checksContent;

  CommitWriter(
      Repository repository,
      FastImportStream stream,
      LongNames longNames,
      Consumer<RepositoryPath> substitutionListener,
      boolean checksContent) {
    this.checksContent = checksContent;
    this.repository = repository;
    this.stream = stream;
    this.longNames = longNames;
    this.substitutionListener = substitutionListener;
  }

  static boolean isValidSha1(GitCommitId commit) {
    return GitId.findValid(commit) != null;
  }

  /**
   * Writes {@code commit} to {@code refs/heads/main}.
   *
   * @param mark 0 for none
   * @param parent a Git revision; null to continue the stream's branch
   */
  void writeCommit(Commit commit, int mark, @Nullable String parent) throws IOException {
    Description description = commit.header().changeset().description();
    Description credited =
        commit.isNeutral()
            ? Description.of("Piton", "", description.time(), Text.empty())
            : description;
    stream.writeText("commit refs/heads/main\n" + (mark == 0 ? "" : "mark :" + mark + "\n"));
    stream.writeText(GitMapping.formatHeaders(credited));
    stream.writeData(GitMapping.formatMessage(commit.message()));
    if (parent != null) {
      stream.writeText("from " + parent + "\n");
    }
    visitFiles(commit, this::writeFile);
    stream.writeText("\n");
  }

  /**
   * Returns whether every file of {@code commit} has one spelling, so all releases write it alike.
   */
  boolean hasOnlyOrdinaryPaths(Commit commit) throws IOException {
    AtomicBoolean isOrdinary = new AtomicBoolean(true);
    visitFiles(
        commit,
        file -> {
          if (new ExportedPath(file.path(), longNames).listSpellings().size() > 1) {
            isOrdinary.set(false);
          }
        });
    return isOrdinary.get();
  }

  /** Visits each file that {@code commit} writes or deletes, in order. */
  void visitFiles(Commit commit, FileVisitor visitor) throws IOException {
    Deque<RepositoryPath> aliases = new ArrayDeque<>();
    visitSortedFiles(commit.carriedFiles().iterator(), aliases, visitor);
    if (commit.files() != null) {
      visitSortedFiles(Changesets.iterateFiles(repository, commit.files()), aliases, visitor);
    }
    if (checksContent) {
      visitAliases(commit.header().changeset().root(), aliases, visitor);
    }
  }

  private void visitSortedFiles(
      Iterator<FileChange> files, Deque<RepositoryPath> aliases, FileVisitor visitor)
      throws IOException {
    RepositoryPath lastWritten = null;
    while (files.hasNext()) {
      FileChange file = files.next();
      // A file that replaces a directory has already removed what was under it.
      if (lastWritten == null || !file.path().isBelow(lastWritten)) {
        ExportedPath path = new ExportedPath(file.path(), longNames);
        if (!file.isDeletion() && path.listSpellings().size() > 1) {
          visitor.visitFile(new FileChange(file.path(), null, null));
        }
        visitor.visitFile(file);
        aliases.addAll(path.listAliases());
        lastWritten = file.isDeletion() ? null : file.path();
      }
    }
  }

  /**
   * The files at and under {@code aliases} are written again, since their spelling was replaced.
   */
  private void visitAliases(TreeId root, Deque<RepositoryPath> aliases, FileVisitor visitor)
      throws IOException {
    Set<RepositoryPath> visitedPaths = new HashSet<>();
    Set<FileChange> files = new LinkedHashSet<>();
    while (!aliases.isEmpty()) {
      RepositoryPath alias = aliases.removeFirst();
      if (visitedPaths.add(alias)) {
        List<FileChange> aliasFiles = new ArrayList<>();
        TreeDiff.visitDifferences(
            Changesets.createTreeSource(repository),
            Tree.EMPTY_ID,
            root,
            PathSelection.of(List.of(alias)),
            null,
            difference ->
                aliasFiles.add(new FileChange(difference.path(), difference.newValue(), null)));
        for (FileChange file : aliasFiles) {
          files.add(file);
          aliases.addAll(new ExportedPath(file.path(), longNames).listAliases());
        }
      }
    }
    // One file's deletion can remove another, so all deletions come first.
    for (FileChange file : files) {
      visitor.visitFile(new FileChange(file.path(), null, null));
    }
    for (FileChange file : files) {
      visitor.visitFile(file);
    }
  }

  private void writeFile(FileChange change) throws IOException {
    ExportedPath path = new ExportedPath(change.path(), longNames);
    TreeValue value = change.value();
    if (value == null) {
      writeDeletions(checksContent ? path.listSpellings() : path.listLegacySpellings());
      return;
    }
    FileMode mode = GitMapping.getMode(value);
    boolean isInvalidSubmodule = mode != value.mode();
    boolean hasRejectedContent =
        checksContent
            && GitContentRule.findViolation(
                    change.path().getName(), value, id -> Changesets.readObject(repository, id))
                != null;
    // A directory of the same name is rejected too, so it has the substitute's spelling.
    String spelling = path.formatPath(hasRejectedContent ? FileMode.DIRECTORY : mode);
    if (isInvalidSubmodule || hasRejectedContent || path.isRenamed(mode)) {
      substitutionListener.accept(change.path());
    }
    String gitMode = GitMapping.formatMode(mode);
    switch (value) {
      case TreeValue.Submodule(GitCommitId commit) when isInvalidSubmodule -> {
        stream.writeText("M " + gitMode + " inline " + spelling + "\n");
        stream.writeData(GitMapping.formatInvalidSubmodule(commit));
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
}
