package dev.piton.systemtests.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.api.Revision;
import dev.piton.client.PitonClient;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.WorkspaceState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosted commands at the limits of the host's memory and of the job's container. */
class HostedFaultsTest {
  /** Its budgets are 12 MiB, and one request may hold 24 MiB. */
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--regions", 1, "--hosts", 1, "--host-heap", "96 MiB");

  private static Path launcher;
  private static String oldRevision;
  private static String newRevision;

  private Path directory;

  @BeforeAll
  static void copyLauncherAndLandFiles() throws IOException {
    assumeTrue(Files.readAllBytes(Distribution.getExecutable())[0] != '#', "no C compiler");
    launcher = Files.copy(Distribution.getExecutable(), CLUSTER.allocatePath());
    Map<String, String> files = new HashMap<>(Map.of("small/a/file", "old", "small/b/file", "old"));
    // Long paths take more of the host's memory.
    String name = "n".repeat(200);
    IntStream.range(0, 8000)
        .forEach(index -> files.put("many/" + index % 4 + "/" + name + index, "old"));
    CLUSTER.getApi(CLUSTER.findLeader()).landManyFiles("Old", files);
    oldRevision = CLUSTER.getApi().readTip();
    newRevision =
        CLUSTER
            .getApi()
            .landFiles("New", Map.of("small/a/file", "new", "small/b/file", "new", "many/new", ""));
  }

  @BeforeEach
  void createDirectory() throws IOException {
    directory = Files.createDirectory(CLUSTER.allocatePath());
  }

  /** In {@code script}, {@code $0} is the launcher alone and {@code $1} the distribution's. */
  private TestCommand createScript(String script) {
    return TestCommand.of("bash", "-ec", script, launcher, Distribution.getExecutable())
        .inDirectory(directory)
        .withVariables(CLUSTER.getClientVariables())
        .withVariable("PITON_URL", CLUSTER.getFirstHost().socketUrl())
        .withVariable("OLD", oldRevision)
        .withVariable("NEW", newRevision);
  }

  @Test
  void stateThatExpandsInMemoryIsRejected() throws IOException {
    createScript("\"$0\" checkout out small; touch out/untracked").runSuccessfully();
    List<RepositoryPath> deepPaths =
        IntStream.range(0, 40)
            .mapToObj(index -> RepositoryPath.of(index + "/a".repeat(2000)))
            .toList();
    Path stateFile = directory.resolve("out/.piton/state");
    WorkspaceState state = WorkspaceState.decode(Files.readAllBytes(stateFile));
    List<RepositoryPath> manyPaths = Collections.nCopies(1_400_000, RepositoryPath.of("a"));
    String checkout = "\"$0\" checkout out small --keep-ignored";

    Files.write(stateFile, WorkspaceState.of(state.base(), manyPaths, state.generation()).encode());
    assertThat(createScript(checkout).run().assertExitCode(1).stderr())
        .contains("too large for the host cache");

    // The rules come from the target, so the old paths are not expanded.
    Files.write(stateFile, WorkspaceState.of(state.base(), deepPaths, state.generation()).encode());
    assertThat(createScript(checkout).run().assertExitCode(1).stderr()).contains("untracked");
    createScript("mkdir out/.git; " + checkout + " --clean").runSuccessfully();

    // The rules of every ancestor of a deep target are expanded.
    Map<String, String> deepFiles = new HashMap<>();
    deepPaths.subList(0, 8).forEach(path -> deepFiles.put(path.toString(), ""));
    CLUSTER.getApi(CLUSTER.findLeader()).landFiles("Deep", deepFiles);
    Files.write(directory.resolve("paths"), deepFiles.keySet());
    CommandResult result = createScript("touch out/untracked; " + checkout + " $(cat paths)").run();
    assertThat(result.assertExitCode(1).stderr()).contains("too large for the host cache");

    Files.write(
        directory.resolve("out/.piton/forced"),
        new Encoder().writeList(manyPaths, (path, output) -> output.writePath(path)).toByteArray());
    assertThat(createScript(checkout).run().assertExitCode(1).stderr())
        .contains("too large for the host cache");
    createScript("\"$0\" cat small/a/file").runSuccessfully();
  }

  /** The job's only reply is the report of a deferred failure, with a name that is not UTF-8. */
  @ParameterizedTest
  @ValueSource(ints = {5 << 20, 23 << 20})
  void oversizedReplyIsRejected(int replyBytes) throws IOException {
    byte[] request = "0\0\0\0\0/\0out\0/out\0checkout\0out\0".getBytes(UTF_8);
    int hasParentFlag = 4;
    ByteBuffer body =
        ByteBuffer.allocate(16 + request.length + replyBytes).order(ByteOrder.LITTLE_ENDIAN);
    body.putInt(hasParentFlag).putInt(request.length).put(request);
    body.putInt(Integer.MIN_VALUE).putInt(replyBytes).put(new byte[12]);
    Arrays.fill(body.array(), body.position(), body.limit(), (byte) 0xff);
    Files.write(directory.resolve("body"), body.array());
    String script =
        """
        curl -s -o response -H "Authorization: Bearer $PITON_TOKEN" -H Expect: --data-binary @body \\
          --unix-socket "${PITON_URL#unix://}" http://localhost/v1/rpc/command-2-checkout || true
        "$0" cat small/a/file
        """;
    createScript(script).runSuccessfully();
  }

  /** The whole lists of these files exceed the memory of one request. */
  @Test
  void largeWorkspaceIsReusedInBoundedMemory() {
    String script =
        """
        "$0" checkout out small --rev $OLD
        "$0" checkout out many small --rev $OLD
        "$0" checkout out many small --rev $NEW
        test "$(cat out/small/a/file) $(find out/many -type f | wc -l)" = "new 8001"
        cd out
        "$0" checkout . many small --rev $OLD
        "$0" checkout . small --rev $OLD
        test "$(cat small/a/file) $(echo * .piton/*)" = "old small .piton/clock .piton/index .piton/state"
        """;
    createScript(script).runSuccessfully();
  }

  @Test
  void workspaceThatIsTooLargeIsRejectedBeforeItChanges() {
    createScript(
            "\"$0\" checkout out small --rev $OLD; cd out; seq -f %0250.0f 30000 | xargs touch")
        .runSuccessfully();
    CommandResult result = createScript("\"$0\" checkout out small --clean --rev $NEW").run();
    assertThat(result.assertExitCode(1).stderr()).contains("too large for the host cache");
    assertThat(directory.resolve("out/small/a/file")).hasContent("old");
    createScript("test $(find out -maxdepth 1 -name '0*' | wc -l) = 30000").runSuccessfully();
  }

  @Test
  void targetThatIsTooLargeIsRejectedBeforeTheWorkspaceChanges() {
    Map<String, String> files = new HashMap<>();
    IntStream.range(0, 16_000).forEach(index -> files.put("flat/%0250d".formatted(index), ""));
    CLUSTER.getApi(CLUSTER.findLeader()).landManyFiles("Flat", files);
    createScript("\"$0\" checkout out small --rev $OLD; touch out/untracked").runSuccessfully();

    CommandResult result = createScript("\"$0\" checkout out small flat --clean").run();

    assertThat(result.assertExitCode(1).stderr()).contains("too large for the host cache");
    assertThat(directory.resolve("out/small/a/file")).hasContent("old");
    assertThat(directory.resolve("out/untracked")).exists();
    assertThat(directory.resolve("out/flat")).doesNotExist();
    createScript("\"$0\" checkout out small --clean").runSuccessfully();
  }

  @Test
  void checkoutsThatExceedTheMemoryTogetherWaitForIt() {
    String script =
        """
        for revision in $OLD $NEW; do
          seq 4 | xargs -P 4 -I{} "$0" checkout out{} many/0 small --rev $revision
        done
        """;
    createScript(script).runSuccessfully();
  }

  @Test
  void jobsThatWaitForALockDoNotDelayOthers() {
    String script =
        """
        "$0" checkout locked small
        exec 9<locked; flock 9
        for index in $(seq 16); do "$0" checkout locked small 9<&- & jobs+=($!); done
        for index in $(seq 20); do "$0" checkout other small; done
        flock -u 9
        for job in "${jobs[@]}"; do wait "$job"; done
        """;
    createScript(script).runSuccessfully();
  }

  @Test
  void directoriesKeepAndPassOnTheirAccessControlLists() {
    String script =
        """
        "$0" checkout out small --rev $OLD
        setfacl -m d:u:4242:rw out/small/a; setfacl -m u:4242:rx out/small/b
        "$0" checkout out small --rev $NEW
        test "$(cat out/small/*/file)" = newnew
        getfacl -cn out/small/a/file | grep -q user:4242:rw-
        getfacl -cn out/small/b | grep -q user:4242:r-x
        test "$(getfacl -cn out/small/b/file | grep -c 4242)" = 0
        """;
    createScript(script).runSuccessfully();
  }

  @Test
  void directoryThatIsNotNamedInUtf8IsRejectedAsInAJvm() {
    for (String program : List.of("\"$0\"", "PITON_DAEMON=off \"$1\"")) {
      CommandResult result = createScript(program + " checkout $'\\xff' small").run();
      assertThat(result.assertExitCode(1).stderr()).contains("is not named in UTF-8");
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void outputResumesAtItsTipAfterTheHostIsKilled() throws IOException {
    String text = "0123456789abcde\n".repeat(300_000);
    CLUSTER.getApi().landFiles("Large", Map.of("large", text));
    String output =
        runAcrossHostRestart(
            "cat large", () -> CLUSTER.getApi().landFiles("Replace", Map.of("large", "replaced")));
    assertThat(output.equals(text)).isTrue();
  }

  @Test
  void diffResumesAtBothOfItsTipsAfterTheHostIsKilled() throws IOException {
    CLUSTER.getApi().landFiles("Old", Map.of("compared", "old\n"));
    CLUSTER.createCommand("branch", "compared", "--rev", "main").runSuccessfully();
    CLUSTER.getApi().landFiles("New", Map.of("compared", "0123456789abcde\n".repeat(200_000)));
    String arguments = "diff --from branch:compared --to main compared";
    String expected = createScript("\"$0\" " + arguments).runSuccessfully().getStdout();
    String output =
        runAcrossHostRestart(
            arguments, () -> CLUSTER.getApi().landFiles("Replace", Map.of("compared", "replaced")));
    assertThat(expected).hasSizeGreaterThan(3_000_000);
    assertThat(output.equals(expected)).isTrue();
  }

  /** Returns the output of a command whose host is killed after the first byte and {@code land}. */
  private String runAcrossHostRestart(String arguments, Runnable land) throws IOException {
    String script =
        """
        set -o pipefail; mkfifo resume
        "$0" %s | { dd bs=1 count=1; touch started; cat resume; cat; }
        """
            .formatted(arguments);
    try (RunningCommand job = createScript(script).start()) {
      Polling.waitUntil("the first byte", () -> Files.exists(directory.resolve("started")));
      land.run();
      TestNode host = CLUSTER.getFirstHost();
      CLUSTER.stopNode(host, Signal.KILL);
      CLUSTER.startNode(host);
      CLUSTER.waitUntilReady(host);
      Files.writeString(directory.resolve("resume"), "");
      return job.waitForExit().assertExitCode(0).getStdout();
    }
  }

  /** The container has a read-only root, no /proc and another user. Each inode runs out in turn. */
  @Test
  void fullDiskInAContainerLeavesTheOldCheckoutOrTheNewOne() {
    assumeTrue(
        createScript("unshare --mount chroot --userspec=1234:1234 / true").run().exitCode() == 0,
        "needs the rights to mount and to change the user");
    String script =
        """
        mkdir -p root/volume; cp "$0" root/piton; touch root/socket
        mount --bind root root; mount -o remount,bind,ro root
        mount --bind "${PITON_URL#unix://}" root/socket
        mount -t tmpfs -o uid=1234,nr_inodes=1000 tmpfs root/volume
        check_out() {
          PITON_URL=unix:///socket chroot --userspec=1234:1234 root /piton checkout /volume/out small --clean --rev "$1"
        }
        for kind in absent empty reused; do
          for free_count in $(seq 0 99); do
            rm -rf root/volume/out
            if [ $kind = empty ]; then install -d -o 1234 -g 1234 root/volume/out; fi
            if [ $kind = reused ]; then check_out $OLD; fi
            before=$(cat root/volume/out/small/*/file 2>/dev/null || true)
            mount -o remount,nr_inodes=$(($(stat -f -c '%c - %d' root/volume) + free_count)) root/volume
            status=0; check_out $NEW 2>error || status=$?
            mount -o remount,nr_inodes=1000 root/volume
            after=$(cat root/volume/out/small/*/file 2>/dev/null || true)
            test ! -e root/volume/.piton-staging-1234
            if [ $status = 0 ]; then break; fi
            grep 'no space' error
            test "$after" = "$before"
          done
          test "$after" = newnew
        done
        mkdir -p root/volume/out/cache/child; chown -R 1234 root/volume/out/cache; chmod 555 root/volume/out/cache
        check_out $NEW
        test ! -e root/volume/out/cache
        """;
    createScript("unshare --mount bash -exc \"$SCRIPT\" \"$0\"")
        .withVariable("SCRIPT", script)
        .runSuccessfully();
  }

  /** The job is not root, and has a volume and a read-only directory in its workspace. */
  @Test
  void checkoutReachesIntoAMountAndAReadOnlyDirectory() {

    String script =
        """
        "$0" checkout out small --rev $OLD
        mount --bind out/small/a out/small/a
        touch out/small/{a,b}/untracked; chmod 555 out/small/b
        "$0" checkout out small --clean --rev $NEW
        test "$(cat out/small/*/file) $(echo out/small/*/*) $(stat -c %a out/small/b)" = \\
          "newnew out/small/a/file out/small/b/file 555"
        mount --bind out/small/b/file out/small/b/file
        if "$0" checkout out small --rev $OLD; then exit 1; fi
        test "$(cat out/small/*/file)" = newnew
        "$0" checkout out small --rev $NEW
        """;
    createUnprivilegedScript(script).runSuccessfully();
  }

  @Test
  void argumentThatIsNotUtf8IsRejected() {
    CLUSTER.getApi().landFiles("m", Map.of("\ufffd", "other", "\uD83D\uDE00", "valid"));
    for (String program : List.of("\"$0\"", "PITON_DAEMON=off \"$1\"")) {
      for (String bytes :
          List.of("\\xff", "\\xe8", "\\xc0\\xaf", "\\xed\\xa0\\x80", "\\xf4\\x90\\x80\\x80")) {
        assertThat(createScript(program + " cat $'" + bytes + "'").run().assertExitCode(1).stderr())
            .contains("argument 2 is not UTF-8");
      }
    }
    assertThat(
            createScript("\"$0\" cat $'\\xef\\xbf\\xbd'; \"$0\" cat $'\\xf0\\x9f\\x98\\x80'")
                .runSuccessfully()
                .getStdout())
        .isEqualTo("othervalid");
  }

  /** Stops a checkout from inside {@code out} once it has removed a file, as SIGKILL would. */
  private Path interruptCheckoutFromInside() throws IOException {
    createScript("\"$0\" checkout out small --rev $OLD").runSuccessfully();
    Path root = directory.resolve("out");
    AtomicReference<Path> original = new AtomicReference<>();
    SystemCalls calls =
        (call, first, second, third, fourth, fifth) -> {
          if (original.get() != null && call != SystemCalls.Call.CLOSE) {
            return -Errno.EIO;
          }
          if (call == SystemCalls.Call.RENAMEAT2) {
            try {
              Path source = Files.readSymbolicLink(Path.of("/proc/self/fd/" + first));
              if (source.endsWith("small/a")) {
                original.set(source.resolve("../..").normalize());
              }
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
          return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
        };
    CheckoutRequest request =
        new CheckoutRequest(
            root,
            List.of(RepositoryPath.of("small")),
            Revision.parse(newRevision),
            false,
            root.resolve("small"));
    try (PitonClient client = PitonClient.connect(CLUSTER.getApi().url(), CLUSTER.getToken())) {
      assertThatThrownBy(() -> Checkout.checkOut(client, request, (_, _, _) -> {}, calls))
          .isInstanceOf(SystemCallException.class);
    }
    return requireNonNull(original.get());
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"$0\" checkout .. small --rev $NEW", "PITON_DAEMON=off \"$1\" status"})
  void callerOfAnInterruptedCheckoutReturnsToItsPath(String command) throws IOException {
    String script =
        """
        test "$(cat out/small/*/file)" = newnew
        "$0" checkout sibling small; PITON_DAEMON=off "$1" checkout sibling small
        parent=$(pwd -P); cd "$ORIGINAL/small"
        eval "$COMMAND"
        test "$(pwd -P) $(cat */file)" = "$parent/out/small newnew"
        test ! -e ../.piton/saved
        test "$(ls -A "$parent" | xargs)" = "out sibling"
        """;
    createScript(script)
        .withVariable("ORIGINAL", interruptCheckoutFromInside())
        .withVariable("COMMAND", command)
        .runSuccessfully();
  }

  @ParameterizedTest
  @ValueSource(strings = {"chown -R 4242 out/build", "mount --bind out/build/deep out/build/deep"})
  void untrackedFileThatCannotBeRemovedFailsWithNothingChanged(String protection) {
    String script =
        """
        "$0" checkout out small --rev $OLD
        mkdir -p out/build/deep; touch out/build/deep/output out/other
        eval "$PROTECTION"
        if "$0" checkout out small many/new --clean --rev $NEW; then exit 1; fi
        test "$(cat out/small/*/file out/other out/build/deep/output 2>&1)" = oldold
        """;
    createUnprivilegedScript(script).withVariable("PROTECTION", protection).runSuccessfully();
  }

  @Test
  void directoryMayBeNamedByAHyphen() {
    createScript("\"$0\" checkout - small; test -f ./-/small/a/file").runSuccessfully();
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void checkoutRemovesUntrackedEntriesOfReadOnlyDirectories(String daemonSetting) {
    String script =
        """
        "$PITON" checkout out small --rev $OLD
        mkdir -p out/small/a/empty out/cache/deep/empty
        chmod -R a-w out/small/a out/cache
        "$PITON" checkout out small --rev $OLD
        test ! -e out/small/a/empty -a ! -e out/cache
        chmod u+w out/small/a
        mkdir -p out/small/a/build/deep
        touch out/small/a/build/{output,deep/output}
        chmod -R a-w out/small/a
        cd out/small/a/build/deep
        "$PITON" checkout ../../../.. small --clean --rev $NEW
        test "$(find .. | xargs) $(stat -c %a . .. ../.. | xargs)" = ".. ../deep 555 555 555"
        """;
    createUnprivilegedScript(script)
        .withVariable("PITON", Distribution.getExecutable())
        .withVariable("PITON_DAEMON", daemonSetting)
        .runSuccessfully();
  }

  @Test
  void fileInheritsTheGroupOfAReadOnlyDirectory() {
    String script =
        """
        "$0" checkout out small --rev $OLD
        chgrp 4242 out/small/a; chmod 2555 out/small/a
        "$0" checkout out small --rev $NEW
        test "$(stat -c %g out/small/a/file) $(stat -c %a out/small/a)" = "4242 2555"
        """;
    createUnprivilegedScript(script).runSuccessfully();
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void substituteWithAReadOnlyDirectoryIsRemoved(String daemonSetting) {
    String script =
        """
        "$PITON" checkout out small --rev $OLD
        chmod 555 out/small/a
        "$PITON" checkout out small --rev $NEW
        test "$(cat out/small/*/file) $(stat -c %a out/small/a)" = "newnew 555"
        test "$(stat -c %h out/small/a/file) $(ls out/.piton | xargs)" = "1 clock index state"
        """;
    createUnprivilegedScript(script)
        .withVariable("PITON", Distribution.getExecutable())
        .withVariable("PITON_DAEMON", daemonSetting)
        .runSuccessfully();
  }

  @Test
  void damagedWorkspaceWithAMountCanBeCleaned() {
    String script =
        """
        "$0" checkout out small --rev $OLD
        cd out; mount --bind small/a small/a; echo damaged >.piton/state
        "$0" checkout . small --clean --rev $NEW || "$0" checkout . small --clean --rev $NEW
        test "$(cat small/*/file)" = newnew
        """;
    createUnprivilegedScript(script).runSuccessfully();
  }

  /** The script may mount, but is subject to the modes and owners of files. */
  private TestCommand createUnprivilegedScript(String script) {
    String wrapper =
        "unshare --mount setpriv --bounding-set=-dac_override,-fowner --inh-caps=-dac_override,-fowner ";
    assumeTrue(createScript(wrapper + "true").run().exitCode() == 0, "needs the right to mount");
    return createScript(wrapper + "bash -ec \"$SCRIPT\" \"$0\"").withVariable("SCRIPT", script);
  }

  @Test
  void socketUrlMayEndWithASlash() {
    createScript("PITON_URL=$PITON_URL/ \"$0\" cat small/a/file").runSuccessfully();
  }

  @Test
  void absentDirectoryMayEndWithADot() {
    createScript(
            "\"$0\" checkout a/. small; PITON_DAEMON=off \"$1\" checkout b/./ small; diff -r a/small b/small")
        .runSuccessfully();
  }
}
