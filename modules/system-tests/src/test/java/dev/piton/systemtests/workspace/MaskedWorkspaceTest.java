package dev.piton.systemtests.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lands from a sandbox that hides files, in a mount namespace of its own. */
class MaskedWorkspaceTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  @Test
  void hiddenFilesStayOnMain() {
    CLUSTER.getApi().landFiles("m", Map.of("app/secrets/key", "1", "app/main", "2"));
    String script =
        """
        piton=$0
        "$piton" checkout "$WORKSPACE" app; cd "$WORKSPACE"; : >../empty; echo 3 >app/main
        check_refusal() {
          if "$piton" land -m m --resolved 2>../error; then exit 1; fi
          grep app/secrets ../error
        }
        mount --bind /dev/null app/secrets/key; check_refusal; umount app/secrets/key
        mount --bind ../empty app/secrets/key; check_refusal; umount app/secrets/key
        mkdir app/ignored; echo ignored >.gitignore
        mv app/secrets/key app/ignored; chmod 0 app/ignored
        if "$piton" land -m m; then exit 1; fi
        chmod 755 app/ignored; mv app/ignored/key app/secrets; rm -r app/ignored .gitignore
        chmod 0 app/secrets; check_refusal; chmod 755 app/secrets
        mount -t tmpfs tmpfs app/secrets; check_refusal
        echo volume >app/secrets/key; check_refusal; rm app/secrets/key
        "$piton" status | grep 'masked.*app/secrets/key'
        "$piton" land -m m app/main
        test "$("$piton" cat app/secrets/key)" = 1
        "$piton" add --force app/secrets/key; "$piton" land -m confirmed
        """;

    runInSandbox(
        "unshare --mount setpriv --bounding-set=-dac_override,-dac_read_search"
            + " --inh-caps=-dac_override,-dac_read_search ",
        script);

    assertThat(CLUSTER.createCommand("ls", "-r", "app").runSuccessfully().getStdout())
        .isEqualTo("app/main\n");
  }

  @Test
  void updateWritesNothingIntoAMask() {
    String base = CLUSTER.getApi().landFiles("m", Map.of("added/secrets/key", "1"));
    CLUSTER.getApi().landFiles("m", Map.of("added/secrets/new", "2"));
    runInSandbox(
        "unshare --mount ",
        """
        "$0" checkout "$WORKSPACE" added --rev %s; cd "$WORKSPACE"
        mount -t tmpfs tmpfs added/secrets
        if "$0" update --merge 2>../error; then exit 1; fi
        grep 'masks "added/secrets/key"' ../error
        umount added/secrets
        "$0" update; test -f added/secrets/new
        """
            .formatted(base));
  }

  @Test
  void filesThatWereWrittenIntoAMaskStayMaskedUntilDiscarded() {
    String base = CLUSTER.getApi().landFiles("m", Map.of("stale/secrets/key", "1"));
    CLUSTER.getApi().landFiles("m", Map.of("stale/secrets/key", "2", "stale/secrets/new", "3"));
    runInSandbox(
        "unshare --mount ",
        """
        "$0" checkout "$WORKSPACE" stale --rev %s; cd "$WORKSPACE"
        mount -t tmpfs tmpfs stale/secrets; "$0" checkout . stale --clean; umount stale/secrets
        if "$0" land -m m --resolved 2>../error; then exit 1; fi
        grep '"stale/secrets/key", "stale/secrets/new" are masked' ../error
        "$0" discard stale; "$0" status; rm stale/secrets/new; "$0" land -m m
        """
            .formatted(base));
  }

  /** The volume is a copy, so the files below it miss what {@code command} changes. */
  @ParameterizedTest
  @CsvSource({"updated, update", "reused, checkout . reused"})
  void fileThatMainDeletedUnderAVolumeIsNotNew(String directory, String command) {
    String base =
        CLUSTER.getApi().landFiles("m", Map.of(directory + "/d/a", "1", directory + "/d/old", "2"));
    runInSandbox(
        "unshare --mount ",
        """
        d=%s; "$0" checkout "$WORKSPACE.other" $d
        (cd "$WORKSPACE.other"; rm $d/d/old; "$0" land -m m)
        "$0" checkout "$WORKSPACE" $d --rev %s; cd "$WORKSPACE"
        cp -r $d/d ../volume-$d; mount --bind ../volume-$d $d/d; "$0" %s; umount $d/d
        if "$0" land -m m 2>../error; then exit 1; fi
        grep "$d/d/old. are masked" ../error
        "$0" discard $d/d; test ! -e $d/d/old
        """
            .formatted(directory, base, command));
  }

  /** A copy-up keeps the inode number, and the upper layer reuses that of a deleted file. */
  @ParameterizedTest
  @ValueSource(strings = {"lower", "merged"})
  void rewrittenMoveOnOverlayIsNoDeletion(String layer) {
    CLUSTER.getApi().landFiles("m", Map.of(layer + "/.gitignore", "*.log", layer + "/a", "1"));
    runInSandbox(
        "unshare --mount ",
        """
        mkdir "$WORKSPACE"; mount -t tmpfs tmpfs "$WORKSPACE"; cd "$WORKSPACE"; mkdir lower upper work merged
        d=%s; test $d = merged || "$0" checkout lower/w $d
        mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay merged
        test $d = lower || "$0" checkout merged/w $d
        cd merged/w; mv $d/a $d/notes.log; seq 100 >$d/notes.log
        if "$0" land -m m 2>../error; then exit 1; fi
        grep "may have moved to .$d/notes.log" ../error
        rm $d/notes.log; seq 100 >$d/build.log; "$0" land -m m
        """
            .formatted(layer));
  }

  /** There a move makes a new inode, as a build's copy does. */
  @Test
  void moveOnOverlayIsNoDeletion() {
    CLUSTER
        .getApi()
        .landFiles("m", Map.of("layer/.gitignore", "build/", "layer/a", "1", "layer/d/b", "2"));
    runInSandbox(
        "unshare --mount ",
        """
        mkdir "$WORKSPACE"; mount -t tmpfs tmpfs "$WORKSPACE"; cd "$WORKSPACE"; mkdir lower upper work merged
        "$0" checkout lower/w layer
        mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay merged
        cd merged/w; mkdir -p layer/build/old; mv layer/a layer/build/renamed; mv layer/d layer/build/old
        if "$0" land -m m 2>../error; then exit 1; fi
        grep '"layer/a", "layer/d/b" may have moved' ../error
        """);
  }

  private static void runInSandbox(String sandbox, String script) {
    assumeTrue(
        TestCommand.of("sh", "-c", sandbox + "true").run().exitCode() == 0,
        "needs the right to mount");
    TestCommand.of(
            "sh", "-c", sandbox + "bash -exc \"$SCRIPT\" \"$0\"", Distribution.getExecutable())
        .withVariables(CLUSTER.getClientVariables())
        .withVariable("PITON_DAEMON", "off")
        .withVariable("WORKSPACE", CLUSTER.allocatePath())
        .withVariable("SCRIPT", script)
        .runSuccessfully();
  }
}
