package dev.piton.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatchDownloadTest {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @Test
  void resumesAfterTheWrittenBytes() throws IOException {
    copyPatch(
        createBroken("ab"), createBroken("a"), createBroken("abcd"), createComplete("abcdef"));

    assertThat(output.toString(UTF_8)).isEqualTo("abcdef");
  }

  @Test
  void anotherPatchAndRepeatedFailuresAreUnavailable() throws IOException {
    for (InputStream second :
        List.of(createComplete("xbc"), createComplete("a"), createBroken("ab"))) {
      assertThatThrownBy(() -> copyPatch(createBroken("ab"), second, createBroken("")))
          .isInstanceOfSatisfying(
              PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
  }

  private void copyPatch(InputStream... responses) throws IOException {
    new PatchDownload(output).copyPatch(List.of(responses).iterator()::next);
  }

  private static InputStream createComplete(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }

  private static InputStream createBroken(String text) throws IOException {
    InputStream closed = InputStream.nullInputStream();
    closed.close();
    return new SequenceInputStream(createComplete(text), closed);
  }
}
