package dev.piton.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Caller;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.Repository;
import dev.piton.git.CommitConverter.Conversion;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.FileList;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.ChangesetTrailer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Closes the drafts whose lands an import brings back from a mirror. A restore has opened them
 * again, so a queue would land them once more, also after their reverts. Not thread-safe.
 */
final class ImportedDrafts {
  private static final int PAGE_SIZE = 1000;

  private final Repository repository;
  private final Caller caller;

  /** By {@link #computeKey}. Only the first commit with a trailer needs them. */
  private @Nullable Map<Digest, List<ChangesetId>> openDrafts;

  ImportedDrafts(Repository repository, Caller caller) {
    this.repository = repository;
    this.caller = caller;
  }

  /**
   * Drops each open draft with the author and the message of an exported commit, and a file of it.
   * A rebase keeps those, unlike its content. It precedes the land, which a rerun would not repeat.
   *
   * @return the number of drafts
   */
  int closeDrafts(Conversion conversion, long sequence) throws IOException {
    String message = conversion.source().message();
    if (ChangesetTrailer.findChangeset(message) == null) {
      return 0;
    }
    List<ChangesetId> candidates =
        getOpenDrafts()
            .getOrDefault(
                computeKey(
                    conversion.commit().description().author(),
                    ChangesetTrailer.removeTrailer(message)),
                new ArrayList<>());
    List<ChangesetId> landed = new ArrayList<>();
    for (ChangesetId draft : candidates) {
      Set<RepositoryPath> paths =
          readPaths(Retries.sendRequest(() -> repository.readChangeset(draft)).files());
      if (!Collections.disjoint(paths, readPaths(conversion.commit().files()))) {
        landed.add(draft);
        dropDraft(draft, sequence);
      }
    }
    candidates.removeAll(landed);
    return landed.size();
  }

  private void dropDraft(ChangesetId draft, long sequence) throws IOException {
    DraftUpdate drop =
        new DraftUpdate.Publish(List.of(), List.of(new DraftUpdate.DroppedDraft(draft, sequence)));
    Retries.sendRequest(() -> {
      repository.getDrafts().updateDrafts(caller, drop);
      return drop;
    });
  }

  private Map<Digest, List<ChangesetId>> getOpenDrafts() throws IOException {
    if (openDrafts == null) {
      Map<Digest, List<ChangesetId>> drafts = new HashMap<>();
      ChangesetId cursor = null;
      do {
        DraftQuery query =
            new DraftQuery(DraftState.OPEN, null, null, List.of(), PAGE_SIZE, cursor);
        DraftPage page = Retries.sendRequest(() -> repository.getDrafts().listDrafts(query));
        for (DraftEntry entry : page.drafts()) {
          if (Retries.sendRequest(() -> repository.readChangeset(entry.changeset())).findBranch()
              == null) {
            drafts
                .computeIfAbsent(
                    computeKey(entry.author(), entry.message()), _ -> new ArrayList<>())
                .add(entry.changeset());
          }
        }
        cursor = page.next();
      } while (cursor != null);
      openDrafts = drafts;
    }
    return openDrafts;
  }

  /** An export normalizes the form of an author and the whitespace of a message. */
  private static Digest computeKey(String author, String message) {
    return Digest.compute(
        (author.replaceAll("[\\s<>]", "") + "\n" + message.strip()).getBytes(UTF_8));
  }

  private Set<RepositoryPath> readPaths(FileList files) {
    Set<RepositoryPath> paths = new HashSet<>();
    Changesets.iterateFiles(repository, files).forEachRemaining(file -> paths.add(file.path()));
    return paths;
  }
}
