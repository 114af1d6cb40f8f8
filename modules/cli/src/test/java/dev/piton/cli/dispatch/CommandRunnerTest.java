package dev.piton.cli.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.cli.framework.ClientPool;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Output;
import java.io.OutputStream;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommandRunnerTest {
  @Test
  void finishedCommandKeepsNoLongArgumentList() {
    CommandRunner runner = new CommandRunner();

    WeakReference<String> argument = runLongCommand(runner);

    try {
      System.gc();
      assertThat(argument.get()).isNull();
    } finally {
      Reference.reachabilityFence(runner);
    }
  }

  private static WeakReference<String> runLongCommand(CommandRunner runner) {
    List<String> arguments =
        Stream.concat(
                Stream.of("log", "--limit=0"),
                IntStream.range(0, 1000).mapToObj(index -> "file" + index))
            .toList();
    Output output = new Output(OutputStream.nullOutputStream(), false);
    Path root = Path.of("/");
    assertThat(
            runner.runCommand(
                arguments, new Invocation(root, Map.of(), output, output, root, new ClientPool())))
        .isEqualTo(2);
    return new WeakReference<>(arguments.getLast());
  }
}
