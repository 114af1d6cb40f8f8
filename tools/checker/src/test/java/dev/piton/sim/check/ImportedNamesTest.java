package dev.piton.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.git.GitNames;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class ImportedNamesTest {
  @Property(tries = 5000, seed = "1")
  void agreesWithTheImporter(@ForAll("generateGitNames") byte[] gitName) {
    assertThat(ImportedNames.toImportedName(gitName)).isEqualTo(GitNames.escapeName(gitName));
  }

  @Provide
  Arbitrary<byte[]> generateGitNames() {
    return Arbitraries.of(
            "%%",
            "%", "%25", "%25%25", "%E9", "%e9", "%41", "%C3%A9", ".", ".git", ".piton", "a", "é",
            "Ã©")
        .list()
        .ofMinSize(1)
        .ofMaxSize(4)
        .map(parts -> String.join("", parts).getBytes(ISO_8859_1));
  }
}
