package dev.piton.remote;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.RequestContext;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.GitId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The commits that this node has lately sent to each subject, which are the likely bases of its
 * pushes. Thread-safe.
 */
final class ServedCommits {
  private static final int MAX_SUBJECT_COMMIT_COUNT = 1000;
  private static final int MAX_TOTAL_WEIGHT = 100_000;

  /** The weight of an entry without its commits, in units of a commit's size. */
  private static final int ENTRY_WEIGHT = 8;

  /** {@code viewHash} separates the commits of each view from the real ones. */
  private record Key(String subject, int viewHash) {}

  /** Each list is immutable, and newest first. */
  private final Cache<Key, List<GitId>> commits =
      Caffeine.newBuilder()
          .maximumWeight(MAX_TOTAL_WEIGHT)
          .<Key, List<GitId>>weigher((_, ids) -> ENTRY_WEIGHT + ids.size())
          .executor(Runnable::run)
          .build();

  void recordCommit(RemoteUrl url, GitId id) {
    if (!listCommits(url).contains(id)) {
      commits
          .asMap()
          .merge(
              createKey(url),
              List.of(id),
              (old, added) ->
                  Stream.concat(added.stream(), old.stream())
                      .limit(MAX_SUBJECT_COMMIT_COUNT)
                      .toList());
    }
  }

  List<GitId> listCommits(RemoteUrl url) {
    return Objects.requireNonNullElse(commits.getIfPresent(createKey(url)), List.of());
  }

  private static Key createKey(RemoteUrl url) {
    List<RepositoryPath> paths = url instanceof RemoteUrl.View view ? view.paths() : List.of();
    return new Key(RequestContext.getCurrent().getSubject(), paths.hashCode());
  }
}
