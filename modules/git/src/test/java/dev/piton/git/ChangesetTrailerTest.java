package dev.piton.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.Changeset;
import dev.piton.model.git.ChangesetTrailer;
import dev.piton.model.git.TrailerBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChangesetTrailerTest extends GitFixture {
  private static final String TRAILER = "Piton-Changeset: " + Changeset.GENESIS_ID;
  private static final List<String> LINES =
      List.of(
          "",
          "",
          "",
          " \t",
          "\r",
          "Some text",
          "Fixes #12",
          "[bo: rebased]",
          "Signed-off-by: Ada <ada@example.com>",
          "Signed-off-by: Bo <bo@example.com>\r",
          "(cherry picked from commit 1111)",
          "Bug:123",
          "Key \t: value",
          "two words: value",
          ": value",
          "  continued",
          "\tpath",
          "# comment",
          "Conflicts:",
          "---",
          "piton-changeset: forged",
          TrailerBlock.SCISSORS);

  @Test
  void gitFindsTheTrailersOfAnyMessageAndExactlyOneChangeset() throws Exception {
    Random random = new Random(1);
    List<String> messages = new ArrayList<>();
    StringBuilder stream = new StringBuilder();
    for (int index = 0; index < 5000; index++) {
      String message =
          (index % 4 == 0 ? "" : "Title\n\n")
              + random
                  .ints(random.nextInt(9), 0, LINES.size())
                  .mapToObj(LINES::get)
                  .collect(Collectors.joining("\n", "", "\n"));
      messages.add(message);
      for (String text :
          List.of(message, ChangesetTrailer.appendTrailer(message, Changeset.GENESIS_ID))) {
        stream.append(
            "commit refs/heads/main\ncommitter A <a> 0 +0000\ndata %d\n%s\n"
                .formatted(text.length(), text));
      }
    }
    git.loadStream(stream.toString());

    String[] trailers =
        git.runGit("log", "--reverse", "--format=%(trailers:only,unfold)%x00", "main")
            .split("\0", -1);

    for (int index = 0; index < messages.size(); index++) {
      Stream<String> originalTrailers =
          splitLines(trailers[2 * index]).filter(line -> !line.startsWith("piton-changeset"));
      assertThat(splitLines(trailers[2 * index + 1]).toList())
          .as(messages.get(index))
          .isEqualTo(Stream.concat(originalTrailers, Stream.of(TRAILER)).toList());
    }
  }

  @Test
  void addsTheLineWhereInterpretTrailersDoes() throws Exception {
    for (String paragraph :
        List.of(
            "Text",
            "Text\nBug: 1",
            "Bug:1\nNote: a\n  b",
            "a\nb\nc\nSigned-off-by: A",
            "a\nb\nc\nd\nSigned-off-by: A",
            "Bug: 1\n(cherry picked from commit 1111)")) {
      String message = "Title\n\n" + paragraph + "\n";

      assertThat(ChangesetTrailer.appendTrailer(message, Changeset.GENESIS_ID))
          .isEqualToIgnoringWhitespace(
              git.runGitWithInput(message, "interpret-trailers", "--trailer", TRAILER))
          .hasLineCount(
              (int)
                  git.runGitWithInput(message, "interpret-trailers", "--trailer", TRAILER)
                      .lines()
                      .count());
    }
  }

  private static Stream<String> splitLines(String text) {
    return Stream.of(text.split("\n", -1)).map(String::strip).filter(line -> !line.isEmpty());
  }
}
