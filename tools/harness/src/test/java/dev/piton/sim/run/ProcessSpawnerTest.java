package dev.piton.sim.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessSpawnerTest {
  @AutoClose private final ProcessSpawner spawner = new ProcessSpawner();
  @TempDir Path directory;

  @Test
  void passesArgumentsEnvironmentAndDirectory() throws Exception {
    assertThat(runScript("echo \"$0 $NAME\"; echo failed >&2; : >created; exit 3")).isEqualTo(3);

    assertThat(directory.resolve(ProcessSpawner.OUTPUT_FILE)).hasContent("größe value");
    assertThat(directory.resolve(ProcessSpawner.ERROR_FILE)).hasContent("failed");
    assertThat(directory.resolve("created")).exists();
  }

  @Test
  void reportsSignalAndAbsentExecutable() throws Exception {
    assertThat(runScript("kill -9 $$")).isEqualTo(137);
    List<String> absent = List.of(directory.resolve("absent").toString());
    assertThatThrownBy(() -> spawner.runProcess(absent, List.of(), directory))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("errno=2");
  }

  @Test
  void killsProcessOnInterrupt() throws Exception {
    List<ProcessHandle> earlier = ProcessHandle.current().children().toList();
    Thread.currentThread().interrupt();

    assertThatThrownBy(() -> runScript("exec sleep 600")).isInstanceOf(InterruptedException.class);

    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
      while (!earlier.contains(child) && child.isAlive()) {
        assertThat(System.nanoTime() - deadlineNanos).isNegative();
        Thread.sleep(10);
      }
    }
  }

  private int runScript(String script) throws IOException, InterruptedException {
    return spawner.runProcess(
        List.of("/bin/sh", "-c", script, "größe"), List.of("NAME=value"), directory);
  }
}
