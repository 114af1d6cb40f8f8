package dev.piton.git;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.GitNames;
import java.io.IOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the Git names that {@link GitNames} replaced by a hash. An import records each in an
 * extension of the changeset that adds it. Not thread-safe.
 */
final class LongNames {
  /** Keeps one commit within an import's request. */
  private static final int MAX_COMMIT_NAME_COUNT = 1000;

  private static final String EXTENSION_PREFIX = "git.name.";
  private static final int PAGE_SIZE = 1000;

  private final Repository repository;
  private final long tipSequence;

  /** In base64, by hashed name. */
  private final Map<String, String> gitNames = new HashMap<>();

  private long scannedSequence;

  LongNames(Repository repository, long tipSequence) {
    this.repository = repository;
    this.tipSequence = tipSequence;
  }

  /** Returns the extensions that record {@code gitNames}, whose keys are their hashed names. */
  static Map<String, String> createExtensions(Map<String, byte[]> gitNames) {
    Limits.checkLimit("count of new hashed names", gitNames.size(), MAX_COMMIT_NAME_COUNT);
    Map<String, String> extensions = new HashMap<>();
    gitNames.forEach((name, gitName) ->
        extensions.put(EXTENSION_PREFIX + name, Base64.getEncoder().encodeToString(gitName)));
    return extensions;
  }

  /** Returns the Git name of the last component of {@code path}, if an import recorded it. */
  Optional<byte[]> findGitName(RepositoryPath path) throws IOException {
    String name = path.getName();
    if (!gitNames.containsKey(name) && scannedSequence < tipSequence) {
      HistoryQuery query = new HistoryQuery(List.of(path), 0, tipSequence, false, 1);
      for (HistoryEntry entry : Retries.sendRequest(() -> repository.readHistory(query))) {
        addNames(Retries.sendRequest(() -> repository.readChangeset(entry.changeset())));
      }
    }
    // A land has moved or copied the name, so any changeset may have recorded it.
    while (!gitNames.containsKey(name) && scannedSequence < tipSequence) {
      HistoryQuery query =
          new HistoryQuery(
              List.of(RepositoryPath.ROOT), scannedSequence, tipSequence, false, PAGE_SIZE);
      for (Changesets.Header header : Changesets.readHistory(repository, query)) {
        addNames(header.changeset());
        scannedSequence = header.changeset().getLandedSequence();
      }
    }
    return Optional.ofNullable(gitNames.get(name)).map(Base64.getDecoder()::decode);
  }

  private void addNames(Changeset changeset) {
    changeset
        .description()
        .extensions()
        .forEach((key, value) -> {
          if (key.startsWith(EXTENSION_PREFIX)) {
            gitNames.put(key.substring(EXTENSION_PREFIX.length()), value);
          }
        });
  }
}
