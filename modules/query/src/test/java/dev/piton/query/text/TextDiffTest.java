package dev.piton.query.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.Limits;
import dev.piton.query.Fixtures;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TextDiffTest {
  @Property(tries = 500, seed = "11")
  void editsTurnTheOldTextIntoTheNewText(@ForAll long seed) {
    Random random = new Random(seed);
    String oldText = "";
    for (int remaining = random.nextInt(60); remaining > 0; remaining--) {
      oldText = Fixtures.mutateText(oldText, random);
    }
    String newText = oldText;
    for (int remaining = random.nextInt(10); remaining > 0; remaining--) {
      newText = Fixtures.mutateText(newText, random);
    }
    assertValidEdits(oldText.getBytes(UTF_8), newText.getBytes(UTF_8));
  }

  @Property(tries = 60, seed = "12")
  void staysCorrectPastTheDistanceLimit(@ForAll long seed) {
    Random random = new Random(seed);
    int alphabetSize = 2 + random.nextInt(24);
    assertValidEdits(
        createRandomLines(random, random.nextInt(3000), alphabetSize),
        createRandomLines(random, random.nextInt(random.nextBoolean() ? 20 : 3000), alphabetSize));
  }

  @Test
  @Timeout(60)
  void comparesUnrelatedFilesOfTheLargestSizeInLinearTime() {
    Random random = new Random(1);
    int lineCount = Limits.MAX_BLAME_BYTES / 2;
    assertValidEdits(
        createRandomLines(random, lineCount, 2), createRandomLines(random, lineCount, 2));
  }

  @Test
  void placesAnInsertedBlockAtItsNaturalBoundary() {
    String first = "/**\n * First.\n */\nvoid first();\n\n";
    String second = "/**\n * Second.\n */\nvoid second();\n";

    assertThat(
            TextDiff.findEdits(
                new Lines(("\n" + second).getBytes(UTF_8)),
                new Lines(("\n" + first + second).getBytes(UTF_8))))
        .containsExactly(new Edit(1, 1, 1, 6));
  }

  private static byte[] createRandomLines(Random random, int lineCount, int alphabetSize) {
    byte[] content = new byte[2 * lineCount];
    for (int index = 0; index < lineCount; index++) {
      content[2 * index] = (byte) ('a' + random.nextInt(alphabetSize));
      content[2 * index + 1] = '\n';
    }
    return content;
  }

  private static void assertValidEdits(byte[] oldContent, byte[] newContent) {
    Lines oldLines = new Lines(oldContent);
    Lines newLines = new Lines(newContent);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    int oldIndex = 0;
    for (Edit edit : TextDiff.findEdits(oldLines, newLines)) {
      oldLines.copyLines(oldIndex, edit.oldStart(), output);
      newLines.copyLines(edit.newStart(), edit.newEnd(), output);
      oldIndex = edit.oldEnd();
    }
    oldLines.copyLines(oldIndex, oldLines.getCount(), output);
    assertThat(Arrays.mismatch(output.toByteArray(), newContent)).isEqualTo(-1);
  }
}
