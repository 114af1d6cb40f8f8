package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every way to move a file out of a commit stops it, and no build's output does. */
class MoveOrDeletionTest extends WorkspaceFixture {
  private static final String PATH = "src/lib/a.py";

  /** Separates the steps of a script, between which the clock advances. */
  private static final String PAUSE = " | ";

  private static final List<String> MOVES =
      List.of(
          "mv $F notes.log; seq 500 > notes.log",
          "mv $F src/lib/notes.log; seq 500 > src/lib/notes.log | rm src/lib/c.py",
          "mkdir out; mv $F out/x; : > out/x",
          "mv src/lib out; mv out/a.py out/x; seq 500 > out/x",
          "mv src/lib out; chmod +x out/a.py",
          "mv $F notes.log; sed -i s/a1$/x/ notes.log",
          "mv $F notes.log | sed -i s/a1$/x/ notes.log | sed -i s/b1$/x/ src/lib/b.py",
          "mv $F src/lib/a.log | sed -i s/a1$/x/ src/lib/a.log | rm src/lib/c.py",
          "sed -i s/a1$/x/ $F | mv $F notes.log | touch src/lib/new",
          "cp -r src out | mv $F out/lib/a.py | sed -i s/a1$/x/ out/lib/a.py",
          "cp -r src out | sed -i s/a1$/x/ $F | mv $F out/lib/a.py",
          "cp -r src out | mv $F out/lib/a.py | seq 500 > out/lib/a.py");

  /** Each builds $source, whose path below src is $name. */
  private static final List<String> BUILDS =
      List.of(
          "cp $source out/$name",
          "cp -p $source out/$name",
          "ln -f $source out/$name",
          "sed s/1$/x/ $source > out/$name",
          "sed s/1$/x/ $source > out/${name%.py}.js",
          "sed s/1$/x/ $source > ${source%.py}.log",
          "cksum $source > out/$name");

  private static final List<String> DELETIONS =
      List.of(
          "rm $F",
          "rm -r src/lib",
          "rm $F src/lib/c.py | sed -i s/b1$/x/ src/lib/b.py",
          "rm $F; seq 500 > new.log");

  private static String createContent(String prefix) {
    return IntStream.range(0, 40)
        .mapToObj(index -> prefix + index + "\n")
        .collect(Collectors.joining());
  }

  private void checkOutSources() {
    checkOut(
        Map.of(
            ".gitignore",
            "file:*.log\nout/",
            PATH,
            "file:" + createContent("a"),
            "src/lib/b.py",
            "file:" + createContent("b"),
            "src/lib/c.py",
            "file:" + createContent("c"),
            "src/main.py",
            "file:" + createContent("m")));
  }

  private void runSteps(String script) throws Exception {
    for (String step : script.split(Pattern.quote(PAUSE), -1)) {
      waitForLaterTime();
      runShell("F=" + PATH + "; " + step);
    }
  }

  private void updateToUnrelatedChange() {
    repository.landFiles(FileEdit.writeText("unrelated", "1"));
    update(false);
  }

  static List<Arguments> listMoves() {
    List<Arguments> cases = new ArrayList<>();
    MOVES.forEach(
        move -> cases.addAll(List.of(Arguments.of(move, false), Arguments.of(move, true))));
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listMoves")
  void moveStopsALand(String script, boolean updatesFirst) throws Exception {
    checkOutSources();
    runSteps(script);
    if (updatesFirst) {
      updateToUnrelatedChange();
    }

    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContaining(PATH);
    assertThat(readMainFiles()).containsKey(PATH);
  }

  @ParameterizedTest
  @ValueSource(strings = {"update", "merge", "discard", "commit", "status", "reuse", "lost index"})
  void inodeIsRecordedByEveryCommand(String command) throws Exception {
    checkOutSources();
    if (List.of("update", "merge", "reuse").contains(command)) {
      repository.landFiles(FileEdit.writeText(PATH, createContent("a") + "main\n"));
    }
    if (List.of("merge", "discard", "commit", "status").contains(command)) {
      runSteps("sed -i s/a1$/x/ $F");
    }
    switch (command) {
      case "update", "merge" -> update(false);
      case "discard" -> discardPaths(PATH);
      case "commit" -> land(createCommit("edit"));
      case "reuse" -> checkOutKeepingIgnored(false);
      case "lost index" -> {
        deleteFile(".piton/index");
        listChanges();
      }
      default -> listChanges();
    }
    runSteps(MOVES.getFirst());

    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContainingAll(PATH, "notes.log");
  }

  @Test
  void moveThatAStatusHasFoundOutlastsARewrite() throws Exception {
    checkOutSources();
    runSteps("mv $F notes.log");
    listChanges();
    runSteps("sed -i 1,35d notes.log");

    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContainingAll(PATH, "notes.log");
  }

  /** {@code cp -r} may write the state first, so that every file is newer than it. */
  private void checkOutCopy() throws Exception {
    checkOutSources();
    runSteps("cp -r .piton copy; rm -r .piton; mv copy .piton");
    runSteps("cp -r src copy; rm -r src; mv copy src");
  }

  @Test
  void deletionBesideOutputsLandsInACopiedWorkspace() throws Exception {
    checkOutCopy();
    runSteps("mkdir -p out/lib; cksum $F > out/lib/a.py | rm -r src/lib");

    land(createCommit("m"));

    assertThat(readMainFiles()).doesNotContainKey(PATH);
  }

  @Test
  void moveOfADirectoryStopsALandInACopiedWorkspace() throws Exception {
    checkOutCopy();
    runSteps("mkdir out; mv src/lib out/old");

    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContaining(PATH);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ln $F notes.log | rm $F",
        "ln $F src/lib/notes.log | rm $F",
        "mkdir out; ln $F out/a.py | rm $F",
        "cp -r src out; ln $F out/lib/x | rm $F",
        "mkdir out; ln $F out/x | seq 500 > out/x | rm $F"
      })
  void linkAndRemovalStopsALand(String script) throws Exception {
    checkOutSources();
    runSteps(script);

    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContaining(PATH);
    assertThat(readMainFiles()).containsKey(PATH);
  }

  @ParameterizedTest
  @CsvSource({
    "out/1/x, mkdir -p out/1 out/2; ln src/lib/b.py out/2/y",
    "out/a.py, mkdir out; ln src/main.py out/main.py",
    "x.log, ln src/lib/b.py y.log",
    "out/a.py, mkdir out; cksum src/lib/b.py > out/b.o"
  })
  void deletionBesideLinksOfAnotherLayoutLands(String link, String build) throws Exception {
    checkOutSources();
    runSteps(build + "; ln $F " + link);
    // A preemption can separate the two change times that one unlink sets.
    runSteps(
        """
        read_change_time() { date -d "$(stat -c %z $1)" +%s%N; }
        until rm $F; test $(($(read_change_time $L) - $(read_change_time src/lib))) -le 10000000
        do ln $L $F; done
        """
            .replace("$L", link));

    land(createCommit("m"));

    assertThat(readMainFiles()).doesNotContainKey(PATH);
  }

  @ParameterizedTest
  @CsvSource({
    "mkdir .git; mv $F .git/x | seq 500 > .git/x, .git",
    "mkdir -p .git/info; mv src/lib .git/info, .git",
    "mkdir .git; ln $F .git/x | rm $F, .git",
    "mkdir -p src/clone/.git; mv $F src/clone/.git, src/clone",
    "mkdir -p out/clone/.git; mv $F out/clone/.git, out/clone",
    "mkdir -p out/clone/.hg; mv $F out/clone/.hg, out/clone"
  })
  void moveIntoRepositoryMetadataStopsALand(String script, String target) throws Exception {
    checkOutSources();
    runSteps(script);
    listChanges();
    updateToUnrelatedChange();

    assertThatThrownBy(() -> land(createCommit("m")))
        .hasMessageContainingAll(PATH, "moved to \"" + target + "\"");
    assertThat(readMainFiles()).containsKey(PATH);
  }

  @Test
  void moveIntoGitDirectoryStopsALandInACopiedWorkspace() throws Exception {
    checkOutCopy();
    runSteps("mkdir .git; mv $F .git/x");

    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContainingAll(PATH, ".git");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mkdir -p .git/hooks; cp $F .git/hooks | rm $F",
        "mkdir .git; rm $F; seq 500 > .git/index"
      })
  void deletionBesideAGitDirectoryLands(String script) throws Exception {
    checkOutSources();
    runSteps(script);

    land(createCommit("m"));

    assertThat(readMainFiles()).doesNotContainKey(PATH);
  }

  @Test
  void deletionLandsOnceTheFileInAGitDirectoryIsRemoved() throws Exception {
    checkOutSources();
    runSteps("mkdir .git; mv $F .git/x");
    listChanges();
    runSteps("rm .git/x");

    land(createCommit("m"));

    assertThat(readMainFiles()).doesNotContainKey(PATH);
  }

  static List<Arguments> listDeletions() {
    List<Arguments> cases = new ArrayList<>();
    for (String build : BUILDS) {
      for (String deletion : DELETIONS) {
        cases.add(Arguments.of(build, deletion, cases.size() % 3));
      }
    }
    return cases;
  }

  /** {@code variant} 1 builds again before an update, and 2 renames the outputs into place. */
  @ParameterizedTest
  @MethodSource("listDeletions")
  void deletionBesideOutputsLands(String command, String deletion, int variant) throws Exception {
    checkOutSources();
    String build =
        "mkdir -p out/lib; for name in lib/a.py lib/b.py lib/c.py main.py; do source=src/$name; %s; done"
            .formatted(command);
    runSteps(build);
    if (variant == 1) {
      runSteps(command.startsWith("ln") ? "true" : build);
      updateToUnrelatedChange();
    } else if (variant == 2) {
      runSteps("for file in $(find out -type f); do mv $file out/new; mv out/new $file; done");
    }
    runSteps(deletion);

    land(createCommit("m"));

    assertThat(readMainFiles()).doesNotContainKey(PATH);
  }
}
