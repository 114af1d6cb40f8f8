package dev.piton.remote;

import static dev.piton.api.FileEdit.writeText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TreeWarmerTest extends RemoteFixture {
  private int cloneCount;

  @BeforeEach
  void landDirectories() {
    repository.landFiles(
        IntStream.range(0, 200)
            .<FileEdit>mapToObj(index -> writeText("d%d/e/file".formatted(index), "v" + index))
            .toList());
  }

  @Test
  void bloblessCloneAfterAPassBuildsNoTree() throws Exception {
    remote = new GitRemote(repository, 1 << 20);
    TreeWarmer warmer = new TreeWarmer(remote::openObjects);
    assertThat(warmer.runPass()).isTrue();
    long warmFetchCount = countFetchesOfClone();
    assertThat(countFetchesOfClone()).isEqualTo(warmFetchCount);

    repository.landFiles(writeText("d1/e/file", "second"));
    assertThat(countFetchesOfClone()).isGreaterThan(warmFetchCount);

    repository.landFiles(writeText("d2/e/file", "third"));
    assertThat(warmer.runPass()).isTrue();
    assertThat(countFetchesOfClone()).isEqualTo(warmFetchCount);
  }

  @Test
  void stopsIfTheTreesExceedTheCache() {
    assertThat(new TreeWarmer(new GitRemote(repository, 500)::openObjects).runPass()).isFalse();
  }

  private long countFetchesOfClone() throws Exception {
    long startCount = repository.getFetchCount();
    runGit("clone -q --bare --depth=1 --filter=blob:none " + getUrl() + " " + cloneCount++);
    return repository.getFetchCount() - startCount;
  }
}
