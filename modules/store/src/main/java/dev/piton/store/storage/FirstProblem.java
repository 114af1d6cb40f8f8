package dev.piton.store.storage;

import org.jspecify.annotations.Nullable;

/** Keeps the first problem of a verification. */
public final class FirstProblem implements StorageVerifier.Listener {
  private @Nullable String description;

  public @Nullable String getDescription() {
    return description;
  }

  @Override
  public void onProblem(String newDescription) {
    if (description == null) {
      description = newDescription;
    }
  }

  @Override
  public void onProgress(long checkCount) {}
}
