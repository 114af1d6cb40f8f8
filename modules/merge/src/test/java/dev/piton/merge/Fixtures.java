package dev.piton.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Builders and assertions that the module's tests share. */
final class Fixtures {
  private Fixtures() {}

  static FileEdit writeBytes(String path, byte[] content, FileMode mode) {
    return new FileEdit.Write(RepositoryPath.of(path), new FileEdit.Inline(content), mode, null);
  }

  static FileEdit copyFile(String source, String path, String text) {
    return new FileEdit.Write(
        RepositoryPath.of(path),
        new FileEdit.Inline(text.getBytes(UTF_8)),
        null,
        RepositoryPath.of(source));
  }

  static List<RepositoryPath> toPaths(String... paths) {
    return Stream.of(paths).map(RepositoryPath::of).toList();
  }

  /** Returns {@code count} distinct lines. */
  static String createLines(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> prefix + " " + index + ";\n")
        .collect(Collectors.joining());
  }

  static void assertFailure(ErrorCode expectedCode, String expectedText, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            PitonException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }
}
