package dev.piton.cache.upstream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.Revision;
import dev.piton.cache.CacheFixtures;
import dev.piton.cache.HostCache;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileList;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import dev.piton.model.Text;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import dev.piton.testing.InMemoryRepository;
import java.lang.reflect.Proxy;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CachedGitIndexTest {
  private static final byte[] CONTENT = {1};
  private static final GitId COMMIT_ID = GitId.compute(GitType.COMMIT, CONTENT);
  private static final GitCommitId COMMIT = new GitCommitId(COMMIT_ID.toString());

  /** Reports its first changeset as that of a tag, and fails every lookup on main. */
  private static final class UnavailableStore extends InMemoryRepository {
    @Override
    public synchronized ChangesetId resolveGitCommit(GitCommitId commit) {
      throw PitonException.unavailable("the stores have no leader");
    }

    @Override
    public GitIndex getGitIndex() {
      return (GitIndex)
          Proxy.newProxyInstance(
              GitIndex.class.getClassLoader(),
              new Class<?>[] {GitIndex.class},
              (_, _, _) ->
                  new GitObject.Commit(
                      COMMIT_ID,
                      CONTENT,
                      GitObject.Commit.OFF_MAIN,
                      resolveSequence(1),
                      null,
                      false));
    }
  }

  @Test
  void commitOfAnImportedTagIsServedButNotResolvedInAnOutage() {
    InMemoryRepository store = new UnavailableStore();
    Description description =
        new Description(
            "A <a>",
            "",
            OffsetDateTime.parse("2020-01-01T00:00Z"),
            Text.empty(),
            COMMIT,
            null,
            Text.empty(),
            Map.of());
    store.land(
        InMemoryRepository.ADMIN,
        new LandRequest.OfImport(
            "key", Changeset.GENESIS_ID, List.of(new ImportedCommit(description, FileList.EMPTY))));
    ChangesetId changeset = store.resolveSequence(1);
    try (HostCache host = CacheFixtures.openHost(store)) {
      host.getGitIndex().readCommit(changeset);

      // Main may have imported the commit since, and then the revision names main's changeset.
      assertThatThrownBy(() -> new Revision.GitCommit(COMMIT).resolveId(host))
          .isInstanceOfSatisfying(
              PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
      assertThat(host.getGitIndex().peekObject(COMMIT_ID))
          .isInstanceOfSatisfying(
              GitObject.Commit.class,
              commit -> assertThat(commit.changeset()).isEqualTo(changeset));
    }
  }
}
