package dev.piton.systemtests.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Revision;
import dev.piton.api.query.Queries;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.query.text.Lines;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Compares blame with {@code git blame --first-parent} on random text files of the tip. */
final class BlameComparison {
  private static final int CONCURRENCY = 4;

  /** {@code notes} has one line for each file that differs. */
  record Result(int fileCount, long lineCount, long differingLineCount, List<String> notes) {
    double getAgreement() {
      return 1 - (double) differingLineCount / lineCount;
    }
  }

  private record FileResult(int lineCount, int differingLineCount, String note) {}

  /** Git's result for one line. */
  private record Origin(long sequence, String path) {}

  private BlameComparison() {}

  static Result compareFiles(GitHistoryFixture git, Queries queries, int fileCount, Random random) {
    List<Map.Entry<String, GitHistoryFixture.Entry>> files =
        new ArrayList<>(git.listFiles("HEAD").entrySet());
    Collections.shuffle(files, random);
    List<String> paths =
        files.stream()
            .filter(file ->
                file.getValue().mode() != FileMode.SUBMODULE
                    && hasBlame(git.readBlob(file.getValue())))
            .limit(fileCount)
            .map(Map.Entry::getKey)
            .toList();
    List<FileResult> results =
        paths.stream()
            .gather(Gatherers.mapConcurrent(CONCURRENCY, path -> compareFile(git, queries, path)))
            .toList();
    return new Result(
        results.size(),
        results.stream().mapToLong(FileResult::lineCount).sum(),
        results.stream().mapToLong(FileResult::differingLineCount).sum(),
        results.stream()
            .filter(result -> result.differingLineCount > 0)
            .map(FileResult::note)
            .toList());
  }

  private static boolean hasBlame(byte[] content) {
    return content.length <= Limits.MAX_BLAME_BYTES && !Lines.isBinary(content);
  }

  private static FileResult compareFile(GitHistoryFixture git, Queries queries, String path) {
    List<Origin> expected = readGitBlame(git, path);
    List<Long> actual = new ArrayList<>();
    queries
        .blameFile(new Revision.Sequence(git.getCommitCount()), RepositoryPath.of(path))
        .ranges()
        .forEach(range -> actual.addAll(Collections.nCopies(range.lineCount(), range.sequence())));
    assertThat(actual).as("lines of %s", path).hasSameSizeAs(expected);
    int[] differing =
        IntStream.range(0, actual.size())
            .filter(index -> expected.get(index).sequence != actual.get(index))
            .toArray();
    String note =
        differing.length == 0
            ? ""
            : "%s: %d of %d lines; line %d is sequence %d, and in Git %s"
                .formatted(
                    path,
                    differing.length,
                    actual.size(),
                    differing[0] + 1,
                    actual.get(differing[0]),
                    expected.get(differing[0]));
    return new FileResult(actual.size(), differing.length, note);
  }

  private static List<Origin> readGitBlame(GitHistoryFixture git, String path) {
    List<Origin> origins = new ArrayList<>();
    String commit = null;
    String originPath = "";
    // Not String.lines(), which also splits at a carriage return.
    for (String line :
        git.readText("blame", "--first-parent", "--line-porcelain", "HEAD", "--", path)
            .split("\n", -1)) {
      if (line.startsWith("\t")) {
        origins.add(
            new Origin(requireNonNull(git.findSequence(requireNonNull(commit))), originPath));
        commit = null;
      } else if (commit == null) {
        commit = line.split(" ", -1)[0];
      } else if (line.startsWith("filename ")) {
        originPath = line.substring("filename ".length());
      }
    }
    return origins;
  }
}
