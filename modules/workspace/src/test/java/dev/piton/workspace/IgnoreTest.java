package dev.piton.workspace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Compares the handling of {@code .gitignore} with Git's. */
class IgnoreTest extends WorkspaceFixture {
  private static final List<String> PATTERN_TOKENS =
      List.of(
          ("a,a,a,b,b,B,ab,1,.,*,*,*,*,?,?,/,/,/,**,/**/,/**,***,[,],[!,[^,-,[a-b],[b-a],[]a],[!a],"
                  + "[[:alpha:]],[[:space:]],[[:punct:]],[:digit:],[:bad:],[:,:],\\,\\/,\\ , , ,"
                  + "\t,\r,\0,!,#,\u00e9,[\u00e9],\ufeff")
              .split(","));
  private static final List<String> NAME_TOKENS =
      List.of("a,a,a,a,b,b,b,B,ab,1,.a, ,\t,\r,\u000b,-,],[,!,#,*,\\,:".split(","));

  @Test
  void removesOnlyOneCarriageReturn() throws IOException {
    checkOut(Map.of(".gitignore", "file:Icon\r\r\n"));
    writeFile("ui/Icon/index.js", "new");
    writeFile("ui/Icon\r", "icon");

    assertThat(listChanges()).containsExactly("A ui/Icon/index.js");
  }

  @Test
  void matchesBytesRatherThanCharacters() throws Exception {
    checkOut(Map.of(".gitignore", "file:one?\ntwo??\n"));
    // The shell writes the names, which Java could not in an ASCII locale.
    runProcess("", "sh", "-c", "e=$(printf '\\303\\251'); : >one$e; : >two$e");

    assertThat(listChanges()).containsExactly("A one\u00e9");
  }

  @Test
  void ignoresTheSameFilesAsGit() throws Exception {
    checkOut(Map.of("tracked", "file:1"));
    runProcess("", "git", "init", "--quiet", "--template=");
    Random random = new Random(14);
    Set<String> paths = new TreeSet<>();
    for (int index = 0; index < 400; index++) {
      paths.addAll(createRandomDirectory("case" + index, random));
    }

    String ignored =
        runProcess(
            String.join("\0", paths),
            "git",
            "-c",
            "core.excludesFile=/dev/null",
            "check-ignore",
            "--no-index",
            "-z",
            "--stdin");
    Set<String> expected = new TreeSet<>(paths);
    List.of(ignored.split("\0")).forEach(expected::remove);

    assertThat(expected.size()).isBetween(paths.size() / 10, paths.size() * 9 / 10);
    Set<String> actual =
        listChanges().stream().map(line -> line.substring(2)).collect(Collectors.toSet());
    assertThat(paths.stream().filter(path -> actual.contains(path) != expected.contains(path)))
        .isEmpty();
  }

  private List<String> createRandomDirectory(String root, Random random) throws IOException {
    List<String> paths = new ArrayList<>();
    for (String directory : List.of(root, root + "/a")) {
      StringBuilder rules = new StringBuilder();
      for (int count = random.nextInt(6); count > 0; count--) {
        String pattern = joinTokens(PATTERN_TOKENS, 4, random);
        // Versions of Git differ on asterisks that directly follow a literal prefix.
        if (!pattern.matches("(?s)[^*?\\[\\\\]*[^*?\\[\\\\/]\\*\\*.*")) {
          rules.append(random.nextInt(5) == 0 ? "!" : "").append(pattern);
          rules.append(count == 1 && random.nextBoolean() ? "" : "\n");
        }
      }
      writeFile(directory + "/.gitignore", rules.toString());
      paths.add(directory + "/.gitignore");
    }
    for (int count = 0; count < 25; count++) {
      StringBuilder path = new StringBuilder(root);
      for (int depth = 1 + random.nextInt(3); depth > 0; depth--) {
        path.append('/').append(joinTokens(NAME_TOKENS, 2, random));
      }
      String name = path.toString();
      if (paths.stream().noneMatch(other -> name.startsWith(other + "/"))
          && !Files.exists(getRoot().resolve(name))) {
        writeFile(name, "");
        paths.add(name);
      }
    }
    return paths;
  }

  private static String joinTokens(List<String> tokens, int maxCount, Random random) {
    return random
        .ints(1 + random.nextInt(maxCount), 0, tokens.size())
        .mapToObj(tokens::get)
        .collect(Collectors.joining());
  }

  private String runProcess(String input, String... command) throws Exception {
    Path inputFile = Files.writeString(parent.resolve("input"), input);
    Process process =
        new ProcessBuilder(command)
            .directory(getRoot().toFile())
            .redirectInput(inputFile.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
