package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing lands that Git, with the user's configuration, would ignore or convert. */
class GitSettingsTest extends WorkspaceFixture {
  @BeforeEach
  void setHome() {
    environment.put("HOME", getHome().toString());
  }

  private Path getHome() {
    return parent.resolve("home");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[core]\nexcludesFile = ~/a b ; comment",
        "\ufeff[CORE] EXCLUDESFILE=\"~/a\"\" b\"\r\n\r\n",
        "[core]\nexcludesfile = ~/a \\\nb",
        "[core]\nexcludesfile = ~/a b\n[core \"other\"]\nexcludesfile = /dev/null",
        "[core]\nexcludesfile =",
        "[core]\nexcludesfile = /dev/null\n[include]\npath = nested/config",
        "[include]\npath = ~/nested/config\n[core]\nexcludesfile = absent",
        "[includeIf \"onbranch:main\"]\npath = nested/config",
        "[includeIf \"gitdir:workspace/\"]\npath = nested/config",
        "[includeIf \"gitdir/i:**/WORKSPACE/.git\"]\npath = nested/config",
        "[includeIf \"gitdir:/elsewhere/\"]\npath = nested/config",
        "[includeIf \"hasconfig:remote.*.url:https://h/**\"]\npath = nested/config\n[remote \"a\"]\nurl = https://h/a/b",
        "[includeIf \"hasconfig:remote.*.url:https://h/*\"]\npath = nested/config\n[remote \"a\"]\nurl = https://h/a/b",
        "[core]\nignoreCase\nexcludesfile = ~/a b"
      })
  void ignoresTheSameFilesAsGit(String configuration) throws Exception {
    checkOut(Map.of(".gitignore", "file:!kept.key"));
    TestFiles.writeFile(getHome(), ".gitconfig", configuration);
    TestFiles.writeFile(getHome(), ".config/git/ignore", "default\n");
    TestFiles.writeFile(getHome(), "a b", "*.key\r\n/top\nd/anchored\n");
    TestFiles.writeFile(getHome(), "nested/config", "[include]\npath = ../last");
    TestFiles.writeFile(getHome(), "last", "[core]\nexcludesFile = ~/a b");
    for (String path : "default a.key B.KEY kept.key top d/top d/anchored local".split(" ", -1)) {
      writeFile(path, "new");
    }
    environment.put("GIT_DIR", getRoot().resolve(".git").toString());
    runGit("init", "--quiet", "--template=", "--initial-branch=main");
    writeFile(".git/info/exclude", "local");

    assertThat(listChanges().stream().map(line -> line.substring(2)))
        .containsExactlyInAnyOrderElementsOf(
            runGit("ls-files", "--others", "--exclude-standard", "-x", ".piton", "-x", ".gitignore")
                .lines()
                .toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "XDG_CONFIG_HOME",
        "GIT_CONFIG_GLOBAL",
        "GIT_CONFIG_SYSTEM",
        "GIT_CONFIG_COUNT",
        "GIT_CONFIG_PARAMETERS"
      })
  void environmentLocatesTheRules(String variable) throws IOException {
    checkOut(Map.of("a", "file:1"));
    Path rules = parent.resolve("git/ignore");
    TestFiles.writeFile(parent, "git/ignore", ".envrc");
    TestFiles.writeFile(parent, "config", "[core]\nexcludesFile = " + rules);
    environment.remove("GIT_CONFIG_NOSYSTEM");
    environment.put("GIT_CONFIG_KEY_0", "core.excludesFile");
    environment.put("GIT_CONFIG_VALUE_0", rules.toString());
    environment.put(
        variable,
        switch (variable) {
          case "XDG_CONFIG_HOME" -> parent.toString();
          case "GIT_CONFIG_COUNT" -> "1";
          case "GIT_CONFIG_PARAMETERS" -> "'core.excludesFile'='" + rules + "'";
          default -> parent.resolve("config").toString();
        });
    writeFile(".envrc", "private");

    discardPaths("");
    assertThat(listChanges()).isEmpty();
    forcePath(".envrc");
    assertThat(listChanges()).containsExactly("A .envrc");
  }

  @Test
  void malformedConfigurationStopsALand() throws IOException {
    checkOut(Map.of("a", "file:1"));
    TestFiles.writeFile(getHome(), ".gitconfig", "[user]\n[core\nexcludesFile = ~/rules");
    writeFile(".envrc", "private");

    assertThatThrownBy(() -> land(createCommit("m")))
        .hasMessageContainingAll(".gitconfig", "line=2");
  }

  @ParameterizedTest
  @CsvSource({
    "* filter=git-crypt, x, true",
    "* filter=lfs text, xCRLF, false",
    "* filter=git-crypt;file !filter, x, false",
    "[attr]secret filter=crypt;d/* secret, x, true",
    "* working-tree-encoding=UTF-16, x, true",
    "* working-tree-encoding=utf-8, x, false",
    "* ident, $Id: 12 $, true",
    "* ident, $Id$, false",
    "* text, xCRLF, true",
    "* eol=crlf, x, false",
    "* eol=crlf, xCRLF, true",
    "* text=auto, xCRLF, true",
    "* text=auto, NULxCRLF, false",
    "* text=auto;file binary, xCRLF, false"
  })
  void stopsForAFileThatGitWouldConvert(String attributes, String content, boolean isConverted)
      throws IOException {
    checkOut(
        Map.of(".gitattributes", "file:" + attributes.replace(';', '\n'), "d/a", "file:1"), "d");
    writeFile("d/file", content.replace("CRLF", "\r\n").replace("NUL", "\0"));

    if (isConverted) {
      for (String directory : List.of("", "d")) {
        assertThatThrownBy(() -> land(createResolution(directory)))
            .hasMessageContainingAll("d/file", "Git would convert");
      }
      forcePath("d");
    }
    land(createCommit("m"));

    assertThat(readMainFiles()).containsKey("d/file");
  }

  @Test
  void confirmationIsExplicitAndEndsWithTheCommit() throws IOException {
    checkOut(Map.of(".gitattributes", "file:vault/** filter=crypt", "vault/a", "file:cipher"));
    writeFile("vault/a", "plain");
    deleteFile(".gitattributes");
    forcePath("");
    assertThatThrownBy(() -> land(createCommitOf("m", "vault")))
        .hasMessageContaining("filter=crypt");

    forcePath("vault/a");
    land(createCommitOf("m", "vault"));
    writeFile("vault/a", "plain again");

    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContaining("filter=crypt");
  }

  @Test
  void attributesIgnoreCaseIfGitDoes() throws IOException {
    checkOut(Map.of(".gitattributes", "file:Dir/SECRET filter=crypt"));
    TestFiles.writeFile(getHome(), ".gitconfig", "[core]\nignoreCase = true");
    writeFile("DIR/secret", "plain");

    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContaining("filter=crypt");
  }

  @Test
  void storedBytesNeedNoConversion() throws IOException {
    checkOut(
        Map.of(
            ".gitattributes", "file:vault/** filter=crypt\n*.txt text=auto",
            "vault/a", "file:cipher",
            "dos.txt", "file:1\r\n"));
    moveFile("vault/a", "vault/b");
    writeFile("dos.txt", "2\r\n");

    land(createCommit("m"));

    assertThat(readMainFiles()).containsEntry("vault/b", "file:cipher");
  }
}
