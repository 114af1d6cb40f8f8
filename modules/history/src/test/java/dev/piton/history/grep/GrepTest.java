package dev.piton.history.grep;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.history.Fixtures.assertFailure;
import static dev.piton.history.Fixtures.createLines;
import static dev.piton.history.Fixtures.toPaths;
import static dev.piton.history.Fixtures.writeBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.piton.api.Revision;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.Queries;
import dev.piton.history.Fixtures;
import dev.piton.history.RepositoryQueries;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.testing.InMemoryRepository;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class GrepTest {
  private static final List<String> PATTERN_TOKENS =
      List.of(
          "a",
          "a",
          "b",
          "B",
          "ab",
          "k",
          "é",
          "|",
          "(",
          ")",
          "(?:",
          "(?i)",
          "(?i:",
          "(?-i)",
          "(?P<n>",
          "*",
          "+",
          "?",
          "{2}",
          "{0,1}",
          "{",
          "}",
          ",",
          "1",
          "[",
          "]",
          "[^",
          "-",
          "[:alpha:]",
          "[:",
          ":]",
          ".",
          "^",
          "$",
          "\\.",
          "\\b",
          "\\x61",
          "\\141",
          "\\pL",
          "\\W",
          "\\w",
          "\\S",
          "[a-k]",
          "[^a]",
          "abab",
          "{1,2}",
          "\\d",
          "\\Q",
          "\\E",
          "\\");
  private static final List<String> TEXT_TOKENS =
      List.of(
          "a", "a", "b", "A", "B", "ab", "abab", "K", "\u212a", "é", "É", ".", "{", "]", "-", "1",
          " ");

  private final InMemoryRepository repository = new InMemoryRepository();
  private final Queries queries = new RepositoryQueries(repository, "epoch");

  @Property(tries = 30_000, seed = "31")
  void prefilterKeepsEveryMatchingLine(@ForAll long seed) {
    Random random = new Random(seed);
    String source = joinTokens(PATTERN_TOKENS, random);
    Pattern pattern;
    try {
      pattern = Pattern.compile(source);
    } catch (PatternSyntaxException e) {
      assertFailure(ErrorCode.INVALID_REQUEST, "pattern=", () -> new LinePattern(source));
      return;
    }
    LinePattern linePattern = new LinePattern(source);
    for (int remaining = 40; remaining > 0; remaining--) {
      String line = joinTokens(TEXT_TOKENS, random);
      byte[] content = line.getBytes(UTF_8);
      if (pattern.matcher(line).find()) {
        assertThat(linePattern.getPrefilter().createCandidateFinder(content).applyAsInt(0))
            .as("%s in %s", source, line)
            .isLessThan(content.length);
      }
    }
  }

  @Test
  void matchesLinesOfSelectedTextFilesOnly() {
    repository.landFiles(
        writeText("lib/a", "\ufeffkey\r\nother\n\nkey"),
        writeText("lib/binary", "key\n\0"),
        writeBytes("lib/link", "key".getBytes(UTF_8), FileMode.SYMLINK),
        writeText("lib/z", "key\n"),
        writeText("lib2/a", "key\n"));

    assertThat(findMatches("^key$", 1, "lib"))
        .extracting(match -> match.path() + ":" + match.line() + ":" + match.text())
        .containsExactly("lib/a:1:key", "lib/a:4:key", "lib/z:1:key");
    assertThat(findMatches("^$", 1, "lib")).extracting(GrepPage.Match::line).containsExactly(3L);
  }

  @Test
  void resumesInsideAChunkedFile() {
    repository.landFiles(
        writeText("large", createLines("line", 500_000) + "x".repeat(3 << 20) + "00000;"));

    List<GrepPage.Match> matches = findMatches("00000;$", 2, "large");

    assertThat(matches)
        .extracting(GrepPage.Match::line)
        .containsExactly(100_001L, 200_001L, 300_001L, 400_001L, 500_001L);
    assertThat(matches)
        .extracting(GrepPage.Match::truncated)
        .containsExactly(false, false, false, false, true);
  }

  @Test
  void readsManyFilesInFewRoundTrips() {
    repository.landFiles(
        IntStream.range(0, 500)
            .mapToObj(index -> writeText("d/" + index % 20 + "/" + index, "n" + index + "\n"))
            .toList());

    assertThat(findMatches("n499", 10, "d")).hasSize(1);
    assertThat(repository.getFetchCount()).isLessThanOrEqualTo(3);
  }

  @Test
  void refusesExpensivePatternsBeforeCompilingThem() {
    assertFailure(
        ErrorCode.INVALID_REQUEST, "repetitions", () -> new LinePattern("((a{1000}){1000}){1000}"));
    assertFailure(ErrorCode.TOO_LARGE, "pattern", () -> new LinePattern("a".repeat(2000)));
    assertThat(
            new LinePattern("(?:a?){500}" + "(".repeat(400) + "b" + ")".repeat(400))
                .matchesLine("aab"))
        .isTrue();
  }

  private List<GrepPage.Match> findMatches(String pattern, int limit, String path) {
    return Fixtures.readAllPages(
        limit,
        page -> queries.grepFiles(Revision.main(), toPaths(path), pattern, page),
        GrepPage::matches);
  }

  private static String joinTokens(List<String> tokens, Random random) {
    return random
        .ints(1 + random.nextInt(6), 0, tokens.size())
        .mapToObj(tokens::get)
        .collect(Collectors.joining());
  }
}
