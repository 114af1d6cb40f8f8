package dev.piton.remote;

import static dev.piton.api.FileEdit.writeText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.model.ChangesetId;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The in-memory repository accepts any name, as release 0.7.0 did. */
class ShadowingRefsTest extends RemoteFixture {
  @Test
  void gitDoesNotSeeExistingNamesThatShadowAnother() throws Exception {
    repository.landFiles(writeText("a", "old"));
    ChangesetId old = repository.readMain().changeset();
    for (RefName name :
        List.of(
            RefName.ofTag("main"),
            RefName.ofTag("refs/heads/main"),
            RefName.ofTag("1.0"),
            RefName.ofTag("v1"),
            RefName.ofBranch("1.0"),
            RefName.ofBranch("HEAD/x"))) {
      RefService.CREATE.call(repository, caller, new RefService.Creation(name, old));
    }
    repository.landFiles(writeText("a", "new"));

    runGit("clone -q " + getUrl("repo.git") + " a");
    runGit("-C a fetch -q origin main");
    assertThat(runGit("-C a show FETCH_HEAD:a")).isEqualTo("new");
    assertThat(runGit("-C a ls-remote --tags origin").lines())
        .singleElement()
        .asString()
        .endsWith("refs/tags/v1");
    assertThat(runGit("-C a ls-remote --heads origin")).contains("refs/heads/1.0");

    Files.writeString(directory.resolve("a/a"), "pushed");
    runGit("-C a -c user.name=Test -c user.email=test@example.com commit -qam Push");
    runGit("-C a push -q origin HEAD:main");
    assertThat(repository.readMain().sequence()).isEqualTo(3);
  }
}
