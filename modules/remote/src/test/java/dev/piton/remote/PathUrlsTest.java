package dev.piton.remote;

import static dev.piton.api.FileEdit.writeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PathUrlsTest extends RemoteFixture {
  @BeforeEach
  void landFiles() {
    List<FileEdit> files = new ArrayList<>();
    for (String path : List.of("top", "a/own", "a/b/c/file", "a/b/file", "x,@y/file", "z/file")) {
      files.add(writeText(path, path));
    }
    for (int index = 0; index < 100; index++) {
      files.add(writeText("other/d" + index + "/deep/file", "other " + index));
    }
    // The same tree is a sibling, and is under a path.
    files.add(writeText("a/twin/file", "a/b/c/file"));
    repository.landFiles(files);
    repository.landFiles(writeText("a/b/file", "second"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--depth=1 --filter=blob:none", "--filter=blob:none", "--filter=tree:0"})
  void hintServesASparseCheckoutInOneFetch(String options) throws Exception {
    cloneSparsely(options);

    assertThat(requestCount).hasValue(3);
    assertThat(runGit("-C a rev-parse HEAD")).isEqualTo(readGitId(2));
    assertThat(runGit("-C a status --short")).isEmpty();
    assertThat(directory.resolve("a/a/b/c/file")).hasContent("a/b/c/file");
    assertThat(directory.resolve("a/x,@y/file")).exists();
    assertThat(directory.resolve("a/a/own")).exists();
    assertThat(listObjects("a")).hasSizeLessThan(25);

    repository.landFiles(writeText("a/b/new", "new"), writeText("other/d1/deep/file", "new"));
    requestCount.set(0);
    runGit("-C a fetch -q --depth=1");
    runGit("-C a reset -q --hard origin/main");
    assertThat(requestCount).hasValue(3);
    assertThat(directory.resolve("a/a/b/new")).hasContent("new");
  }

  @Test
  void clientThatExpandsItsIndexGetsAllTreesAfterAFewRequests() throws Exception {
    cloneSparsely("--depth=1 --filter=blob:none");

    assertThat(runGit("-C a ls-files")).contains("other/d99/deep/file");
    assertThat(requestCount).hasValueLessThan(30);
    runGit("-C a sparse-checkout add z");
    assertThat(directory.resolve("a/z/file")).hasContent("z/file");
  }

  @Test
  void hintWithoutAFilterServesEverything() throws Exception {
    runGit("clone -q " + getUrl("paths/a/b") + " a");

    assertComplete("a");
    assertThat(directory.resolve("a/z/file")).exists();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void viewHasOnlyItsPathsAndNamesItsChangeset(int version) throws Exception {
    protocolVersion = version;
    runGit("clone -q --depth=1 " + getUrl("view/a/b,x%2C%40y,top.git") + " a");

    assertComplete("a");
    assertThat(runGit("-C a ls-files").lines())
        .containsExactly("a/b/c/file", "a/b/file", "top", "x,@y/file");
    assertThat(runGit("-C a log --format=%P%(trailers)"))
        .isEqualTo("Piton-Changeset: " + repository.readMain().changeset());

    repository.landFiles(writeText("a/b/file", "third"));
    runGit("-C a fetch -q");
    assertComplete("a");
    assertThat(runGit("-C a show origin/main:a/b/file")).isEqualTo("third");
  }

  @Test
  void viewAtAnyRevisionHasOneId() throws Exception {
    String id = readGitId(1);
    List<String> refs = new ArrayList<>();
    for (Object revision : List.of(1, repository.resolveSequence(1), "git:" + id)) {
      refs.add(runGit("ls-remote " + getUrl("view/a/b@" + revision)));
    }
    runGit("clone -q " + getUrl("view/a/b@1.git") + " a");

    assertThat(refs).containsOnly(refs.getFirst());
    assertThat(directory.resolve("a/a/b/file")).hasContent("a/b/file");
    assertThatThrownBy(() -> runGit("-C a fetch origin " + id)).hasMessageContaining("not a view");
    assertThatThrownBy(() -> runGit("ls-remote " + getUrl("view/a/absent")))
        .hasMessageContaining("path=\"a/absent\" does not exist");
  }

  private void cloneSparsely(String options) throws Exception {
    runGit("clone -q --no-checkout " + options + " " + getUrl("paths/a/b,x%2C%40y.git") + " a");
    runGit("-C a sparse-checkout set --cone --sparse-index a/b x,@y");
    runGit("-C a checkout -q main");
  }
}
