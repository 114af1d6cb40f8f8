package dev.piton.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.query.Page;
import dev.piton.api.query.PageRequest;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Builders and assertions that the module's tests share. */
public final class Fixtures {
  private Fixtures() {}

  public static FileEdit writeBytes(String path, byte[] content, FileMode mode) {
    return new FileEdit.Write(RepositoryPath.of(path), new FileEdit.Inline(content), mode, null);
  }

  public static FileEdit copyFile(String source, String path, String text) {
    return new FileEdit.Write(
        RepositoryPath.of(path),
        new FileEdit.Inline(text.getBytes(UTF_8)),
        null,
        RepositoryPath.of(source));
  }

  public static List<RepositoryPath> toPaths(String... paths) {
    return Stream.of(paths).map(RepositoryPath::of).toList();
  }

  /** Returns {@code count} distinct lines. */
  public static String createLines(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> prefix + " " + index + ";\n")
        .collect(Collectors.joining());
  }

  /** Returns {@code text} with a few lines inserted or deleted; many lines are repeated. */
  public static String mutateText(String text, Random random) {
    List<String> lines = new ArrayList<>(text.lines().toList());
    for (int remaining = 1 + random.nextInt(6); remaining > 0; remaining--) {
      int index = random.nextInt(lines.size() + 1);
      if (index < lines.size() && random.nextInt(3) == 0) {
        lines.remove(index);
      } else {
        lines.add(
            index,
            List.of("", "}", "  a", "\tb", "line " + random.nextInt(1000)).get(random.nextInt(5)));
      }
    }
    return String.join("\n", lines) + (random.nextInt(8) == 0 ? "" : "\n");
  }

  /** Collects the items of every page. */
  public static <P extends Page, T> List<T> readAllPages(
      int limit, Function<PageRequest, P> query, Function<P, List<T>> items) {
    List<T> all = new ArrayList<>();
    Page.visitPages(
        PageRequest.of(limit),
        query,
        page -> {
          assertThat(items.apply(page)).hasSizeLessThanOrEqualTo(limit);
          all.addAll(items.apply(page));
        });
    return all;
  }

  public static void assertFailure(
      ErrorCode expectedCode, String expectedText, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            PitonException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }
}
