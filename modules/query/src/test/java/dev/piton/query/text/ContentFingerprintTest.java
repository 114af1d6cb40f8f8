package dev.piton.query.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContentFingerprintTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 64})
  void allocationIsBoundedForAnyLineLength(int lineBytes) {
    byte[] content = new byte[16 << 20];
    new Random(lineBytes).nextBytes(content);
    for (int offset = lineBytes - 1; offset < content.length; offset += lineBytes) {
      content[offset] = '\n';
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    ContentFingerprint fingerprint = new ContentFingerprint(content);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(3L * content.length);
    assertThat(fingerprint.measureSimilarity(fingerprint)).isGreaterThan(0.99);
  }

  @Test
  void repeatedLinesCountAsOftenAsBothFilesHaveThem() {
    ContentFingerprint left = new ContentFingerprint("a\na\na\nb\n".getBytes(UTF_8));
    ContentFingerprint right = new ContentFingerprint("b\na\nb\nc\n".getBytes(UTF_8));

    assertThat(left.measureSimilarity(right)).isEqualTo(0.5);
  }
}
