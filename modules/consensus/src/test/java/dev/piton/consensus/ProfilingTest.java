package dev.piton.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.io.FileOperations;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProfilingTest {
  private static final int MIN_SAMPLE_COUNT = 10;

  @TempDir Path directory;

  /** The JVM samples a thread by sending it SIGUSR2, on which SOFAJRaft would write files. */
  @Test
  void flightRecorderSamplesAReplicaWhichWritesNoFiles() throws Exception {
    Path workingDirectory = Path.of("").toAbsolutePath();
    List<Path> expectedFiles = FileOperations.listDirectory(workingDirectory);
    var sampleCount = new AtomicInteger();
    try (var cluster = new RaftTestCluster(directory, 1);
        var recording = new RecordingStream()) {
      cluster.startAll();
      recording.enable("jdk.ExecutionSample").withPeriod(Duration.ofMillis(10));
      recording.onEvent(_ -> sampleCount.incrementAndGet());
      recording.startAsync();
      // A busy loop, because only a thread that runs Java code is sampled.
      Instant deadline = Instant.now().plusSeconds(30);
      while (sampleCount.get() < MIN_SAMPLE_COUNT && Instant.now().isBefore(deadline)) {
        Thread.onSpinWait();
      }
    }

    assertThat(FileOperations.listDirectory(workingDirectory)).isEqualTo(expectedFiles);
    assertThat(sampleCount).hasValueGreaterThanOrEqualTo(MIN_SAMPLE_COUNT);
  }
}
