package dev.piton.query.grep;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.query.Fixtures.assertFailure;
import static dev.piton.query.Fixtures.createLines;
import static dev.piton.query.Fixtures.toPaths;
import static dev.piton.query.Fixtures.writeBytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.query.FileSelection;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.Queries;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.query.Fixtures;
import dev.piton.query.RepositoryQueries;
import dev.piton.query.glob.FileMatcher;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
          "\\B",
          "\\z",
          "\\A",
          "{2,}",
          "{0}",
          "{01}",
          "(?s-i:",
          "(a|b)",
          "(?:a|)",
          "\\x{e9}",
          "\\P{Lu}",
          "\ud83d\ude00",
          "\\");
  private static final List<String> TEXT_TOKENS =
      List.of(
          "a",
          "a",
          "b",
          "A",
          "B",
          "ab",
          "abab",
          "K",
          "\u212a",
          "é",
          "É",
          ".",
          "{",
          "]",
          "-",
          "1",
          "\ud83d\ude00",
          "_",
          " ");

  private final InMemoryRepository repository = new InMemoryRepository();
  private final Queries queries = new RepositoryQueries(repository, "epoch");

  @Property(tries = 30_000, seed = "31")
  void matchesTheSameLinesAsRe2(@ForAll long seed) {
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
      assertThat(matchesLine(linePattern, content))
          .as("%s in %s", source, line)
          .isEqualTo(pattern.matcher(line).find());
      if (!line.isEmpty() && pattern.matcher(line).find()) {
        assertThat(linePattern.mayMatchLines(content)).as("%s in %s", source, line).isTrue();
      }
    }
  }

  @Property(tries = 3_000, seed = "47")
  void screenOfAPatternWithARunAgreesWithRe2(@ForAll long seed) {
    Random random = new Random(seed);
    String run =
        pickToken(random, "\\d", "[^a]", "(?i:[k1])", "\\s", ".", "[1\u00e9]")
            + pickToken(random, "{4}", "{5,}", "{4,6}", "{7}");
    String source =
        pickToken(random, "", "^", "[ab]", "\\b")
            + pickToken(random, "%s", "(%s)+", "(%s)?[ab]", "(%s|[b]$)").formatted(run)
            + pickToken(random, "", "$", "[ab]");
    Pattern pattern = Pattern.compile(source);
    LinePattern linePattern = new LinePattern(source);
    for (int remaining = 20; remaining > 0; remaining--) {
      StringBuilder text = new StringBuilder();
      for (int count = random.nextInt(1 << random.nextInt(9)); count > 0; count--) {
        text.append(
            random.nextInt(4) == 0
                ? pickToken(random, "\n", "\r\n")
                : pickToken(random, "1", "a", "b", " ", "K", "\u212a", "\u00e9")
                    .repeat(1 + random.nextInt(1 + random.nextInt(7))));
      }
      assertThat(linePattern.mayMatchLines(text.toString().getBytes(UTF_8)))
          .as("%s in %s", source, text)
          .isEqualTo(text.toString().lines().anyMatch(line -> pattern.matcher(line).find()));
    }
  }

  private static String pickToken(Random random, String... tokens) {
    return tokens[random.nextInt(tokens.length)];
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
  void skipsExcludedPathsOnEveryPage() {
    repository.landFiles(
        Stream.of("a/1", "a/2", "a/vendor/3", "a/vendor2/4", "b/5", "c/6")
            .map(path -> writeText(path, "key"))
            .toList());

    assertThat(
            Fixtures.readAllPages(
                1,
                page ->
                    queries.grepFiles(
                        Revision.main(),
                        toPaths("a", "b/5"),
                        toPaths("a/2", "a/vendor", "b"),
                        "key",
                        page),
                GrepPage::matches))
        .extracting(match -> match.path().toString())
        .containsExactly("a/1", "a/vendor2/4");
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
  void rejectsExpensivePatternsBeforeCompilingThem() {
    assertFailure(
        ErrorCode.INVALID_REQUEST, "repetitions", () -> new LinePattern("((a{1000}){1000}){1000}"));
    assertFailure(ErrorCode.TOO_LARGE, "pattern", () -> new LinePattern("a".repeat(2000)));
    LinePattern nested = new LinePattern("(?:a?){500}" + "(".repeat(400) + "b" + ")".repeat(400));
    assertThat(matchesLine(nested, "aab".getBytes(UTF_8))).isTrue();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void foldsTheCaseOfEveryCharacter() {
    repository.landFiles(writeText("a", "plain\n\u00c9\n\u1c80\n"));

    assertThat(findMatches("(?i)[\\x{180}-\\x{FFFF}\u00e9]", 10, "a"))
        .extracting(GrepPage.Match::line)
        .containsExactly(2L, 3L);
    assertThat(findMatches("(?i)\u1c80", 10, "a")).hasSize(1);
    assertThat(findMatches("(?i)[" + "B-\uffff".repeat(200) + "]", 10, "a")).hasSize(3);
  }

  @Test
  void searchesLinesOfAnyLength() {
    repository.landFiles(
        writeText("d/a.min.js", "var x=1;".repeat(200_000) + "word"),
        writeText("d/b.json", "[" + "1,".repeat(9 << 20) + "word]\nword\n"),
        writeText("d/c.txt", "a word\n"));

    assertThat(findMatches(".{0,40}word.{0,40}", 10, "d"))
        .extracting(match -> match.path() + ":" + match.line())
        .containsExactly("d/a.min.js:1", "d/b.json:1", "d/b.json:2", "d/c.txt:1");
    assertThat(findMatches("^\\[(1,)*word\\]$", 10, "d"))
        .extracting(GrepPage.Match::text)
        .containsExactly(("[" + "1,".repeat(2048)).substring(0, 4096));
  }

  /** With no time for a page, each page ends after one step, usually inside a line. */
  @Property(tries = 150, seed = "32")
  void resumesInsideALine(@ForAll long seed) {
    Random random = new Random(seed);
    List<String> sources =
        List.of(
            "^[^x]*$", "a.{12}x$", "\\bx\\b.*\u00e9{3}", "\ufffd{4}x", "\\r$", "^(..)*$", "xax");
    String source = sources.get(random.nextInt(sources.size()));
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    List<String> expected = new ArrayList<>();
    for (int line = 1; line <= 8; line++) {
      ByteArrayOutputStream text = new ByteArrayOutputStream();
      int length = random.nextBoolean() ? 1015 + random.nextInt(12) : random.nextInt(3500);
      while (text.size() < length) {
        List<String> tokens = List.of("a", "a", " ", "\u00e9", "\u20ac", "\ud83d\ude00", "x");
        text.writeBytes(
            line % 4 == 0 && random.nextBoolean()
                ? new byte[] {(byte) (0x80 + random.nextInt(0x80))}
                : tokens.get(random.nextInt(tokens.size() - line % 2)).getBytes(UTF_8));
      }
      if (Pattern.compile(source).matcher(text.toString(UTF_8)).find()) {
        expected.add(line + ":" + text.toString(UTF_8));
      }
      content.writeBytes(text.toByteArray());
      content.writeBytes((random.nextBoolean() ? "\r\n" : "\n").getBytes(UTF_8));
    }
    InMemoryRepository files = new InMemoryRepository();
    TreeId root = files.landFiles(writeBytes("a", content.toByteArray(), FileMode.FILE)).root();

    List<String> actual = new ArrayList<>();
    int pageCount = 0;
    for (GrepScan.Position position = GrepScan.Position.START; position != null; pageCount++) {
      Encoder cursor = new Encoder();
      position.writeTo(cursor);
      GrepScan scan =
          new GrepScan(
              new LinePattern(source),
              Decoder.decodeAll(cursor.toByteArray(), GrepScan.Position::readFrom),
              1,
              Duration.ofSeconds(-1));
      position =
          scan.scanFiles(
              files,
              root,
              new FileMatcher(FileSelection.ofPaths(toPaths("a"))),
              false,
              SearchAccelerator.NONE);
      scan.getMatches().forEach(match -> actual.add(match.line() + ":" + match.text()));
    }
    assertThat(actual).as(source).isEqualTo(expected);
    assertThat(pageCount).isGreaterThanOrEqualTo(expected.size());
  }

  @ParameterizedTest
  @CsvSource({"Cf, 2066", "Sc, 20bd", "So, 1f600", "Han, 9fea", "L, a7b5", "Yi, a000", "C, 2066"})
  void unicodeClassesHaveRecentCharacters(String name, String hexCodePoint) {
    byte[] line = Character.toString(Integer.parseInt(hexCodePoint, 16)).getBytes(UTF_8);
    for (String format : List.of("\\p{%s}", "[x\\p{%s}]", "\\P{^%s}", "[^\\P{%s}]")) {
      assertThat(matchesLine(new LinePattern(format.formatted(name)), line)).as(format).isTrue();
    }
    for (String format : List.of("\\P{%s}", "[^\\p{%s}]", "\\p{^%s}", "[x\\P{%s}]")) {
      assertThat(matchesLine(new LinePattern(format.formatted(name)), line)).as(format).isFalse();
    }
  }

  @Test
  void foldsTheCaseOfRecentCharacters() {
    byte[] line = Character.toString(0x1e922).getBytes(UTF_8);

    assertThat(matchesLine(new LinePattern("(?i)\\x{1e900}"), line)).isTrue();
    assertThat(matchesLine(new LinePattern("(?i)[^\\x{1e900}]"), line)).isFalse();
  }

  @Property(tries = 300, seed = "33")
  void anyByteEscapeCountsBytes(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] line = joinTokens(List.of("a", "é", "€", "😀", "\ufffd"), random).getBytes(UTF_8);
    line[random.nextInt(line.length)] = (byte) random.nextInt(0x70, 0x100);

    for (int count = line.length - 1; count <= line.length + 1; count++) {
      assertThat(matchesLine(new LinePattern("^\\C{" + count + "}$"), line))
          .isEqualTo(count == line.length);
    }
  }

  @Test
  void truncatesByCharacters() {
    String line = Character.toString(0x1f600).repeat(4096);
    repository.landFiles(FileEdit.writeText("emoji", line + "\n" + line + "x\n"));

    assertThat(findMatches(".", 10, "emoji"))
        .containsExactly(
            new GrepPage.Match(RepositoryPath.of("emoji"), 1, line, false),
            new GrepPage.Match(RepositoryPath.of("emoji"), 2, line, true));
  }

  private static boolean matchesLine(LinePattern pattern, byte[] line) {
    LineMatcher matcher = pattern.getMatcher();
    matcher.startLine();
    matcher.consumeText(line, 0, line.length);
    matcher.endLine();
    String text = new String(line, ISO_8859_1);
    return matcher.hasMatched()
        && pattern.getPrefilter().createCandidateFinder(text).applyAsInt(0) < line.length;
  }

  private List<GrepPage.Match> findMatches(String pattern, int limit, String path) {
    return Fixtures.readAllPages(
        limit,
        page -> queries.grepFiles(Revision.main(), toPaths(path), pattern, page),
        GrepPage::matches);
  }

  private static String joinTokens(List<String> tokens, Random random) {
    return random
        .ints(1 + random.nextInt(8), 0, tokens.size())
        .mapToObj(tokens::get)
        .collect(Collectors.joining());
  }
}
