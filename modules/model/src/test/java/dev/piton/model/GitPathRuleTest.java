package dev.piton.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GitPathRuleTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        ".GIT",
        ".Git",
        ".git.",
        ".git . .",
        ".git::$INDEX_ALLOCATION",
        "git~1",
        "GIT~1 ",
        "a\\.git",
        ".git\\hooks",
        "a\\git~1\\b",
        ".g\u200cit",
        "\ufeff.GIT\u206f"
      })
  void rejectsAliasesOfGitDirectoryInEveryMode(String name) {
    assertThat(FileMode.values()).allMatch(mode -> GitPathRule.isRejectedName(name, mode));
    assertThatThrownBy(
            () -> GitPathRule.checkPath(RepositoryPath.of("a/" + name + "/b"), FileMode.FILE))
        .hasMessageContaining(name);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".gitmodules",
        ".GitModules .",
        ".gitmodules:x",
        "gitmod~4",
        "GI7EBA~9",
        "gi7~1234",
        "~1000000",
        "a\\.gitmodules",
        ".git\u200dmodules"
      })
  void acceptsGitmodulesOnlyAsRegularFile(String name) {
    assertThat(FileMode.values())
        .filteredOn(mode -> GitPathRule.isRejectedName(name, mode))
        .containsExactly(FileMode.SYMLINK, FileMode.SUBMODULE, FileMode.DIRECTORY);
  }

  @ParameterizedTest
  @ValueSource(strings = {".gitattributes", "gitatt~1", "gi7d29~2"})
  void acceptsGitattributesOnlyAsBlob(String name) {
    assertThat(FileMode.values())
        .filteredOn(mode -> GitPathRule.isRejectedName(name, mode))
        .containsExactly(FileMode.SUBMODULE, FileMode.DIRECTORY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".github",
        ".gitignore",
        "a.git",
        ".git.x",
        ".git\n",
        "git~2",
        "git~10",
        "git",
        "gitmod~5",
        "gi7eba~0",
        "~100000",
        ".g\u0131t",
        ".gitmodules\\a",
        "a\\b",
        "a:b",
        "aux.c",
        "notes~"
      })
  void acceptsOtherNames(String name) {
    assertThat(FileMode.values()).noneMatch(mode -> GitPathRule.isRejectedName(name, mode));
  }
}
