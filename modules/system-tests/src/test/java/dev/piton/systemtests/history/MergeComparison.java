package dev.piton.systemtests.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Page;
import dev.piton.api.query.PageRequest;
import dev.piton.client.PitonClient;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.systemtests.harness.CommandResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/**
 * Replays merges through rebase and revert, and compares each with {@code git merge-tree}, which
 * needs Git 2.40. The drafts record no renames, so detection is tested too.
 */
final class MergeComparison {
  private static final String AUTHOR = "Test <test@example.com>";
  private static final List<Integer> DISTANCES = List.of(3, 30, 300, 1500);
  private static final int MAX_FILE_COUNT = 2000;
  private static final int CONCURRENCY = 4;

  enum Outcome {
    /** Equal results, although no file changed on both sides. */
    SAME_TRIVIAL_RESULT,
    SAME_MERGED_RESULT,
    BOTH_CONFLICT,
    ONLY_PITON_CONFLICTS,
    ONLY_GIT_CONFLICTS,
    DIFFERENT_RESULT;

    boolean isAgreement() {
      return this == SAME_TRIVIAL_RESULT || this == SAME_MERGED_RESULT || this == BOTH_CONFLICT;
    }
  }

  /**
   * The change from the landed {@code base} to {@code theirs}, applied to the landed {@code onto}.
   */
  record Replay(String kind, long base, String theirs, long onto) {}

  record Result(Replay replay, Outcome outcome, String detail) {}

  private final GitHistoryFixture git;
  private final Repository repository;
  private final PitonClient client;
  private final Caller caller;

  MergeComparison(GitHistoryFixture git, Repository repository, PitonClient client, Caller caller) {
    this.git = git;
    this.repository = repository;
    this.client = client;
    this.caller = caller;
  }

  /**
   * Takes up to {@code count} each of merge commits, cherry-picks onto older commits and reverts.
   */
  List<Result> compareMerges(int count, Random random) {
    List<Replay> replays = new ArrayList<>();
    git.readText(
            "rev-list", "--first-parent", "--merges", "--parents", "--max-count=" + count, "HEAD")
        .lines()
        .forEach(line -> {
          String[] commits = line.split(" ", -1);
          Long base =
              git.findSequence(
                  git.createCommand("merge-base", commits[1], commits[2])
                      .run()
                      .getStdout()
                      .strip());
          if (base != null) {
            replays.add(
                new Replay(
                    "merge", base, commits[2], requireNonNull(git.findSequence(commits[1]))));
          }
        });
    for (int index = 0; index < count; index++) {
      long sequence = random.nextLong(2, git.getCommitCount() + 1);
      int distance = 1 + random.nextInt(DISTANCES.get(index % DISTANCES.size()));
      replays.add(
          new Replay(
              "cherry-pick",
              sequence - 1,
              git.getCommit(sequence),
              Math.max(1, sequence - 1 - distance)));
      replays.add(
          new Replay(
              "revert",
              sequence,
              git.getCommit(sequence - 1),
              Math.min(git.getCommitCount(), sequence + distance)));
    }
    return replays.stream()
        .gather(Gatherers.mapConcurrent(CONCURRENCY, this::compareReplay))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<Result> compareReplay(Replay replay) {
    String base = git.getCommit(replay.base);
    String onto = git.getCommit(replay.onto);
    Map<String, Optional<GitHistoryFixture.Entry>> change = git.diffTrees(base, replay.theirs);
    if (change.isEmpty() || change.size() > MAX_FILE_COUNT) {
      return Optional.empty();
    }
    CommandResult merge =
        git.createCommand(
                "merge-tree", "-z", "--name-only", "--merge-base=" + base, onto, replay.theirs)
            .run();
    assertThat(merge.exitCode()).as(merge.stderr()).isIn(0, 1);
    List<String> output = GitHistoryFixture.splitFields(merge.getStdout());
    boolean isClean = merge.exitCode() == 0;
    Map<String, String> actual;
    try {
      actual = runReplay(replay, change);
    } catch (ConflictException e) {
      return Optional.of(
          new Result(
              replay,
              isClean ? Outcome.ONLY_PITON_CONFLICTS : Outcome.BOTH_CONFLICT,
              e.toString()));
    }
    if (!isClean) {
      List<String> messages =
          output.stream()
              .filter(line -> line.startsWith("CONFLICT") && line.contains(":"))
              .map(String::strip)
              .toList();
      return Optional.of(new Result(replay, Outcome.ONLY_GIT_CONFLICTS, messages.toString()));
    }
    Map<String, Optional<GitHistoryFixture.Entry>> merged = git.diffTrees(onto, output.getFirst());
    Map<String, String> expected = new TreeMap<>();
    merged.forEach(
        (path, entry) -> expected.put(path, entry.map(git::describeEntry).orElse("deleted")));
    if (expected.equals(actual)) {
      return Optional.of(
          new Result(
              replay,
              merged.equals(change) ? Outcome.SAME_TRIVIAL_RESULT : Outcome.SAME_MERGED_RESULT,
              ""));
    }
    Set<String> paths = new TreeSet<>(expected.keySet());
    paths.addAll(actual.keySet());
    paths.removeIf(path -> Objects.equals(expected.get(path), actual.get(path)));
    return Optional.of(new Result(replay, Outcome.DIFFERENT_RESULT, paths.toString()));
  }

  /** Returns the files of the new draft. */
  private Map<String, String> runReplay(
      Replay replay, Map<String, Optional<GitHistoryFixture.Entry>> change) {
    ChangesetId base = repository.resolveSequence(replay.base);
    Revision onto = new Revision.Sequence(replay.onto);
    Map<String, String> files = new TreeMap<>();
    try {
      Revision draft =
          new Revision.Id(
              replay.kind.equals("revert")
                  ? client.revertChangeset(caller, base, onto, AUTHOR)
                  : client.rebaseDraft(caller, createDraft(base, change), onto));
      Page.visitPages(
          PageRequest.FIRST,
          page -> client.showChangeset(draft, page),
          page ->
              page.files()
                  .forEach(file ->
                      files.put(
                          file.path().toString(),
                          file.delete() ? "deleted" : file.mode() + " " + file.blob())));
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST
          || !String.valueOf(e.getMessage()).contains("changes nothing")) {
        throw e;
      }
    }
    return files;
  }

  private ChangesetId createDraft(
      ChangesetId base, Map<String, Optional<GitHistoryFixture.Entry>> change) {
    List<FileEdit> edits = new ArrayList<>();
    change.forEach((path, entry) ->
        edits.add(
            entry.map(file -> createWrite(path, file)).orElseGet(() -> FileEdit.deleteFile(path))));
    return repository.createDraft(caller, Change.of(base, AUTHOR, "Replay", edits));
  }

  private FileEdit createWrite(String path, GitHistoryFixture.Entry entry) {
    FileEdit.Content content =
        entry.mode() == FileMode.SUBMODULE
            ? new FileEdit.Submodule(new GitCommitId(entry.id()))
            : new FileEdit.Inline(git.readBlob(entry));
    return new FileEdit.Write(RepositoryPath.of(path), content, entry.mode(), null);
  }
}
