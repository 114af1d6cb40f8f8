package dev.piton.systemtests.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.cluster.LocalCluster;
import dev.piton.security.CertificateAuthority;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command uses its caller's files and streams, whichever process runs it. */
class CallerContextTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  @AutoClose private final DaemonDirectory directory = new DaemonDirectory();

  @BeforeAll
  static void landFiles() throws IOException {
    assumeTrue(Files.readAllBytes(Distribution.getExecutable())[0] != '#', "no C compiler");
    CLUSTER.getApi().landFiles("Add", Map.of("src/a", "a", "large", "x".repeat(1 << 20)));
  }

  @Test
  void chrootsOfOneImageSeeTheirOwnMounts() {
    assumeTrue(createScript("unshare --mount true").run().exitCode() == 0, "no right to mount");
    String script =
        """
        mkdir build
        for job in first second; do
          PITON_DAEMON=off "$0" checkout $job src >/dev/null
          touch $job/src/$job
          mkdir root-$job
        done
        unshare --mount sh -ec '
          for job in first second; do
            mount --rbind / root-$job
            mount --bind $job root-$job$PWD/build
            chroot root-$job env -C $PWD/build "$0" status
          done
          cd first
          mount --bind ../second "$PWD"
          ! "$0" status' "$0"
        """;

    CommandResult result = createScript(script).runSuccessfully();

    assertThat(result.getStdout()).containsOnlyOnce("src/first").containsOnlyOnce("src/second");
    assertThat(result.stderr()).contains("is hidden by a mount");
  }

  /** The wrapper of {@code nproc} runs between the launcher and the JVM. */
  @ParameterizedTest
  @ValueSource(
      strings = {"-uPITON_JAVA_OPTIONS", "PITON_JAVA_OPTIONS=-ea", "PITON_CA_FILE=/dev/fd/9"})
  void jvmStartsAlthoughAnExchangeDeletesItsWorkingDirectory(String setting) {
    createScript(
            """
            set -e
            export PITON_DAEMON=off
            unset PITON_JAVA_OPTIONS
            "$0" checkout out src
            printf '#!/bin/sh\\ncd %s; mv out/src old; cp -a old out/src; rm -r old; echo 2' "$PWD" >nproc
            chmod +x nproc
            PATH=$PWD:$PATH env -C out/src "$SETTING" "$0" status 9</dev/null
            """)
        .withVariable("SETTING", setting)
        .runSuccessfully();
  }

  /** Only a path through the link makes a checkout's JVM start in the working directory. */
  @Test
  void jvmStaysInAnUnreadableWorkingDirectory() {
    createScript(
            """
            mkdir -m 300 private
            cd private
            [ "$(id -u)" != 0 ] || set -- setpriv --bounding-set=-all
            "$@" "$0" checkout /proc/self/cwd/parent/out src
            chmod 700 .
            """)
        .runSuccessfully();

    assertThat(directory.getPath().resolve("private/parent/out/src/a")).hasContent("a");
  }

  @Test
  void jvmFindsASocketThroughItsWorkingDirectory() {
    createScript(
            """
            ln -s "${HOST#unix://}" socket
            PITON_DAEMON=off PITON_URL=unix:///proc/self/cwd/socket "$0" cat src/a
            """)
        .withVariable("HOST", CLUSTER.getFirstHost().socketUrl())
        .runSuccessfully();
  }

  @Test
  void jvmCreatesEachComponentOfAnAbsentParent() {
    createScript("PITON_DAEMON=off \"$0\" checkout absent/../out src").runSuccessfully();

    assertThat(directory.getPath().resolve("out/src/a")).hasContent("a");
  }

  @Test
  void jvmIgnoresAFullStandardError() {
    assertThat(createScript("PITON_DAEMON=off \"$0\" log absent 2>/dev/full").run().exitCode())
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"False, 1048576 0", "True, 65536 143"})
  void jvmWaitsForAFullPipeUntilItIsCancelled(String isCancelled, String expected) {
    String script =
        """
        PITON_DAEMON=off python3 - "$0" <<'END'
        import os, select, subprocess, sys, time
        is_cancelled = os.environ["IS_CANCELLED"] == "True"
        reader, writer = os.pipe()
        os.set_blocking(writer, is_cancelled)
        process = subprocess.Popen([sys.argv[1], "cat", "large"], stdout=writer)
        while select.select([], [writer], [], 0)[1] and process.poll() is None:
            time.sleep(0.05)
        os.close(writer)
        if is_cancelled:
            process.terminate()
            process.wait(45)
        print(len(os.fdopen(reader, "rb").read()), process.wait())
        END
        """;

    assertThat(
            createScript(script)
                .withVariable("IS_CANCELLED", isCancelled)
                .runSuccessfully()
                .getStdout()
                .strip())
        .isEqualTo(expected);
  }

  @Test
  void trustsTheCurrentContentOfTheCallersCaFile() throws IOException {
    LocalCluster cluster = LocalCluster.open(CLUSTER.getDirectory());
    Files.copy(cluster.getAuthority().getCaCertificate(), directory.getPath().resolve("ca.pem"));
    Files.writeString(
        directory.getPath().resolve("other.pem"),
        CertificateAuthority.create(directory.getPath().resolve("other.p12"), "other")
            .formatCertificatePem());
    String script =
        """
        PITON_CA_FILE=/dev/fd/9 "$0" cat src/a 9< <(cat ca.pem)
        PITON_CA_FILE=ca.pem "$0" cat src/a
        touch -r ca.pem other.pem
        mv other.pem ca.pem
        PITON_CA_FILE=ca.pem "$0" cat src/a
        """;

    CommandResult result =
        createScript(script).withVariable("PITON_URL", cluster.getNode("host-0").tlsUrl()).run();

    assertThat(result.getStdout()).isEqualTo("aa");
    assertThat(result.exitCode()).isNotZero();
  }

  @Test
  void repeatedSignalsDoNotInterruptAPublication() throws IOException {
    try (MockHost host = new MockHost(directory.getPath().resolve("mock.sock"));
        RunningCommand job =
            createScript("exec \"$0\" checkout parent/out")
                .withVariable("PITON_URL", host.getUrl())
                .start();
        SocketChannel connection = host.acceptJob()) {
      host.sendOperations(
          connection,
          List.of(
              new MockHost.Operation("BEGIN_COMMIT", 0, "", 0, ""),
              new MockHost.Operation("WRITE_STDOUT", 0, "", 0, "begun")));
      Polling.waitUntil("the commit", () -> job.readStdout().equals("begun"));

      // The third signal is too late to count as a repetition of the first.
      createScript(
              "kill -TERM %1$d; kill -HUP %1$d; sleep 1.2; kill -TERM %1$d"
                  .formatted(job.getHandle().pid()))
          .runSuccessfully();
      host.sendOperations(
          connection,
          List.of(
              new MockHost.Operation("CREATE_PARENT", 0, "", 0, ""),
              new MockHost.Operation("EXIT", 0, "", 0, "")));

      assertThat(job.waitForExit().exitCode()).isGreaterThan(128);
      assertThat(directory.getPath().resolve("parent")).isDirectory();
    }
  }

  /**
   * The command blocks after the launcher has read its working directory: at the lock of the socket
   * directory, or at the JVM's options. Meanwhile the script moves it, as a checkout from inside
   * does.
   */
  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void commandUsesThePathThatTheLauncherFound(String daemonSetting) throws IOException {
    String script =
        """
        set -e
        PITON_DAEMON=off "$0" checkout out src
        mkdir -m 700 .piton-staging-0 "$SOCKETS"
        if [ $PITON_DAEMON = on ]; then
          exec 9<"$SOCKETS"
          flock 9
          env -C out "$0" status 9<&- &
          until [ /proc/$!/fd/3 -ef "$SOCKETS" ]; do kill -0 $! || break; done
        else
          mkfifo options
          PITON_JAVA_OPTIONS=-XX:Flags=$PWD/options env -C out "$0" status &
          exec 9>options
        fi
        cp -a out substitute
        mv out .piton-staging-0/1-exchange-0
        mv substitute out
        exec 9>&-
        wait $!
        """;

    createScript(script)
        .withVariable("PITON_DAEMON", daemonSetting)
        .withVariable("SOCKETS", directory.getSocketDirectory())
        .runSuccessfully();
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "rm %, 1", "sh land-deletion, 0"})
  void checkoutThatLosesItsDaemonAfterAChangeDoesNotExit4(String outage, int expectedExitCode) {
    Map<String, String> files = new HashMap<>();
    for (int index = 0; index < 2000; index++) {
      files.put("half" + index % 2 + "/" + index, outage);
    }
    CLUSTER.getApi().landFiles("Add", files);
    createScript("\"$0\" checkout out half0").runSuccessfully();
    // The launcher leaves a URL with a percent sign to the daemon.
    String script =
        """
        ln -s "${HOST#unix://}" %
        export PITON_URL=unix://$PWD/% PITON=$0
        echo 'export PITON_DAEMON=off; "$PITON" checkout other half0 half1 && cd other &&
          rm -r half* && "$PITON" land -m Delete || touch ../failed' >land-deletion
        cd out
        for ((half = 1; ; half = 1 - half)); do
          "$0" checkout . half$half &
          while [ -e .piton/state ] && kill -0 $!; do :; done
          kill -STOP $DAEMON
          while grep -q '^State:.[^T]' /proc/$DAEMON/task/*/status; do :; done
          [ -e .piton/state ] || break
          kill -CONT $DAEMON
          wait $! || exit 100
        done
        env -C "$OLDPWD" $OUTAGE
        [ ! -e "$OLDPWD/failed" ] || exit 102
        kill -KILL $DAEMON
        wait $!
        exit_code=$?
        [ "$(ls) $(ls half$half | wc -l)" = "half$half 1000" ] && exit $exit_code
        exit 101
        """;

    createScript(script)
        .withVariable("HOST", CLUSTER.getFirstHost().socketUrl())
        .withVariable("DAEMON", directory.findDaemons().getFirst().pid())
        .withVariable("OUTAGE", outage)
        .run()
        .assertExitCode(expectedExitCode);
  }

  @ParameterizedTest
  @CsvSource({
    "displaced, rm a",
    "displaced, rm -r ../../displaced",
    "exchanging, rm a",
    "superseded, rm a"
  })
  void commandInADisplacedDirectoryActsOnItsWorkspace(String name, String removal) {
    String script =
        """
        set -e
        "$0" checkout out src
        cp -a out copy
        mv copy out/.piton/$NAME
        printf '\\3src\\0' >out/.piton/$NAME/.piton/exchange
        touch out/src/new
        cd out/.piton/$NAME/src
        $REMOVAL
        "$0" status
        """;

    assertThat(
            createScript(script)
                .withVariable("NAME", name)
                .withVariable("REMOVAL", removal)
                .runSuccessfully()
                .getStdout())
        .contains("src/new")
        .doesNotContain("deleted");
  }

  @Test
  void launcherFailsAtAFileSizeLimitAsAJvmDoes() {
    createScript("ulimit -f 1; \"$0\" cat large >copy")
        .withVariable("PITON_URL", CLUSTER.getFirstHost().socketUrl())
        .run()
        .assertExitCode(1);
  }

  /** The daemon is stopped, so a launcher that has handled both signals still waits for it. */
  @Test
  void twoSignalsAtOnceLetACommandCleanUp() {
    createScript("\"$0\" cat src/a").runSuccessfully();
    String script =
        """
        mkfifo output
        "$0" cat large >output &
        exec 9<output
        read -N 1 -u 9
        kill -STOP $DAEMON $!
        while grep -q '^State:.[^T]' /proc/{$DAEMON,$!}/task/*/status; do :; done
        kill -TERM $!; kill -HUP $!; kill -CONT $!
        until grep -Pzq '(?s)State:.S.*ShdPnd:.0{16}' /proc/$!/status; do kill -0 $! || exit 1; done
        kill -CONT $DAEMON
        ! wait $!
        """;

    createScript(script)
        .withVariable("DAEMON", directory.findDaemons().getFirst().pid())
        .runSuccessfully();
  }

  private TestCommand createScript(String script) {
    return directory.configureCommand(
        directory.createScript(script).withVariables(CLUSTER.getClientVariables()));
  }
}
