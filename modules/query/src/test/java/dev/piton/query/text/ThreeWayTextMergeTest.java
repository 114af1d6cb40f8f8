package dev.piton.query.text;

import static dev.piton.query.Fixtures.createLines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ThreeWayTextMergeTest {
  @Property(tries = 300, seed = "13")
  void mergesEditsOfSeparateRegionsInEitherOrder(@ForAll long seed) {
    Random random = new Random(seed);
    StringBuilder base = new StringBuilder();
    StringBuilder ours = new StringBuilder();
    StringBuilder theirs = new StringBuilder();
    StringBuilder expected = new StringBuilder();
    for (int region = 0; region < 6; region++) {
      String separator = createLines("separator " + region, 1);
      String oldText = createLines("old " + region, random.nextInt(3));
      String newText = createLines("new " + region, random.nextInt(3));
      boolean isOurs = random.nextBoolean();
      boolean isTheirs = random.nextBoolean();
      base.append(oldText).append(separator);
      ours.append(isOurs ? newText : oldText).append(separator);
      theirs.append(isTheirs ? newText : oldText).append(separator);
      expected.append(isOurs || isTheirs ? newText : oldText).append(separator);
    }
    assertThat(mergeText(base.toString(), ours.toString(), theirs.toString()))
        .isEqualTo(expected.toString());
    assertThat(mergeText(base.toString(), theirs.toString(), ours.toString()))
        .isEqualTo(expected.toString());
  }

  @Test
  void rejectsOverlappingAndAdjacentEdits() {
    assertThat(mergeText("a\nb\nc\n", "a\nx\nc\n", "a\ny\nc\n")).isNull();
    assertThat(mergeText("a\nb\nc\n", "x\nb\nc\n", "a\ny\nc\n")).isNull();
    assertThat(mergeText("a\n", "a\nx\n", "a\ny\n")).isNull();
    assertThat(mergeText("a\n", "a", "a\ny\n")).isNull();
    assertThat(mergeText("a\n\0\nc\n", "x\n\0\nc\n", "a\n\0\ny\n")).isNull();
  }

  @Test
  void keepsCarriageReturnsAndAMissingFinalNewline() {
    assertThat(mergeText("a\r\nb\r\nc", "x\r\nb\r\nc", "a\r\nb\r\ny")).isEqualTo("x\r\nb\r\ny");
  }

  @Test
  void markersAndUnionsUseTheLineTerminatorOfTheFile() {
    byte[] base = "a\r\nb".getBytes(UTF_8);
    byte[] ours = "a\r\nM".getBytes(UTF_8);
    byte[] theirs = "a\r\nD".getBytes(UTF_8);

    assertThat(TextMerge.mergeWithMarkers(base, ours, theirs, "x", "y"))
        .asString(UTF_8)
        .isEqualTo("a\r\n<<<<<<< x\r\nM\r\n=======\r\nD\r\n>>>>>>> y\r\n");
    assertThat(TextMerge.mergeUnion(base, ours, theirs)).asString(UTF_8).isEqualTo("a\r\nM\r\nD");
    assertThat(TextMerge.mergeWithMarkers(base, "M\n".getBytes(UTF_8), theirs, "x", "y"))
        .asString(UTF_8)
        .startsWith("<<<<<<< x\n");
  }

  private static @Nullable String mergeText(String base, String ours, String theirs) {
    byte[] merged =
        TextMerge.mergeText(base.getBytes(UTF_8), ours.getBytes(UTF_8), theirs.getBytes(UTF_8));
    return merged == null ? null : new String(merged, UTF_8);
  }
}
