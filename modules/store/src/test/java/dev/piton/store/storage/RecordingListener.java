package dev.piton.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Collects the problems that a verification reports. */
public final class RecordingListener implements StorageVerifier.Listener {
  private final List<String> problems = new ArrayList<>();

  /** Returns the problems of the checkpoint in {@code workDirectory}. */
  public static List<String> listProblems(Path workDirectory) throws IOException {
    return listProblems(workDirectory, true);
  }

  public static List<String> listProblems(Path workDirectory, boolean hasWholeEntries)
      throws IOException {
    RecordingListener listener = new RecordingListener();
    StorageVerifier.Summary summary =
        StorageVerifier.verifyCheckpoint(
            workDirectory, hasWholeEntries, StorageVerifier.Scope.FULL, listener);
    assertThat(summary.problemCount()).isEqualTo(listener.problems.size());
    return listener.problems;
  }

  @Override
  public void onProblem(String description) {
    problems.add(description);
  }

  @Override
  public void onProgress(long checkCount) {}
}
