package dev.piton.systemtests.mount;

import static dev.piton.systemtests.mount.JobContainer.UNPRIVILEGED_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.io.FileOperations;
import dev.piton.model.Digest;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.MountSupport;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Processes;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A read of a mount gives the right bytes or EIO, whatever fails. */
class MountFaultsTest {
  @AutoClose
  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  @AutoClose private final JobContainer job = new JobContainer(cluster, UNPRIVILEGED_ID);
  private final TestNode host = cluster.getFirstHost();
  private final TestNode region = cluster.getNodes("region").getFirst();

  @BeforeAll
  static void startCluster() throws IOException {
    MountSupport.assumeMountsAreAvailable();
    cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);
  }

  /** The host gets none of these objects before a job reads them. */
  private String landBesideHost(Map<String, String> files) {
    return cluster.getApi(region).landFiles("Add files", files);
  }

  private void startHost() {
    cluster.startNode(host);
    cluster.waitUntilReady(host);
  }

  private List<ProcessHandle> listHelperProcesses() {
    return JobContainer.listHelperProcesses(cluster);
  }

  @Test
  void readsSurviveKillsOfHostAndLossOfItsObjects() throws IOException {
    Map<String, String> files = new TreeMap<>();
    for (int index = 0; index < 3000; index++) {
      files.put(
          "kills/%02d/%04d".formatted(index / 100, index), ("file " + index + "\n").repeat(20));
    }
    landBesideHost(files);
    job.runScript("piton mount src; echo edit >src/local");
    // The reader drops each file's pages, so it always has requests in flight.
    String script =
        """
        while [ ! -e done ]; do
          for directory in src/kills/*; do cat "$directory"/*; done | cksum
          python3 -c 'import glob, os
        for path in glob.glob("src/kills/*/*"):
            file = os.open(path, os.O_RDONLY); os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED); os.close(file)'
        done
        """;
    String expected =
        TestCommand.of("cksum")
            .withInput(String.join("", files.values()))
            .runSuccessfully()
            .getStdout()
            .strip();
    try (RunningCommand reader = job.createCommand(script).start()) {
      for (int kill = 0; kill < 3; kill++) {
        Polling.waitUntil(
            "requests", () -> cluster.getApi().readMetric("mount_requests_total") > 1000);
        cluster.stopNode(host, kill == 0 ? Signal.TERM : Signal.KILL);
        if (kill == 2) {
          FileOperations.deleteRecursively(host.dataDirectory());
        }
        startHost();
      }
      long passCount = reader.readStdout().lines().count();
      Polling.waitUntil(
          "two more passes", () -> reader.readStdout().lines().count() >= passCount + 2);
      job.runScript("touch done");
      assertThat(reader.waitForExit().assertExitCode(0).stderr()).isEmpty();
      assertThat(reader.readStdout().lines()).containsOnly(expected);
    }
    assertThat(job.runScript("cat src/local; piton unmount src --clean")).isEqualTo("edit");
  }

  @Test
  void missInOutageIsErrorWhileHitsContinue() {
    landBesideHost(
        Map.of(
            "outage/cached",
            "cached",
            "outage/large",
            "x".repeat(3 << 20),
            "killed/a/file",
            "other text",
            "unread/a/file",
            "text"));
    job.runScript("piton mount src; piton cat outage/cached; ls src/outage/cached");
    double missCount = cluster.getApi().readMetric("mount_misses_total");
    Signal.STOP.sendTo(cluster.getProcess(region));
    try (RunningCommand lookup = job.createCommand("stat src/unread/a/file").start();
        RunningCommand read = job.createCommand("cat src/outage/large").start()) {
      Polling.waitUntil(
          "both misses", () -> cluster.getApi().readMetric("mount_misses_total") >= missCount + 2);
      assertThat(job.runScript("cat src/outage/cached")).isEqualTo("cached");
      assertThat(
              job.createCommand("timeout --foreground --signal=KILL 0.5 stat src/killed/a/file")
                  .run()
                  .exitCode())
          .isEqualTo(137);
      assertThat(lookup.getHandle().isAlive())
          .as("the killed process exited before the earlier miss")
          .isTrue();
      assertThat(lookup.waitForExit().stderr()).contains("Input/output error");
      assertThat(read.waitForExit().stderr()).contains("Input/output error");
      assertThat(read.readStdout()).isEmpty();
    } finally {
      Signal.CONT.sendTo(cluster.getProcess(region));
    }
    Polling.waitUntil(
        "the reads to succeed",
        () ->
            job.createCommand("cat src/unread/a/file src/outage/large | wc -c")
                .run()
                .getStdout()
                .strip()
                .equals("3145732"));
  }

  @Test
  void pausedHostCausesErrorAndNoHang() {
    landBesideHost(Map.of("paused/read", "read", "paused/unread", "unread"));
    job.runScript("piton mount src; cat src/paused/read");
    Signal.STOP.sendTo(cluster.getProcess(host));
    try {
      assertThat(job.runScript("cat src/paused/read")).isEqualTo("read");
      assertThat(job.runFailingScript("cat src/paused/unread")).contains("Input/output error");
    } finally {
      Signal.CONT.sendTo(cluster.getProcess(host));
    }
    Polling.waitUntil(
        "the read to succeed",
        () -> job.createCommand("cat src/paused/unread").run().getStdout().equals("unread"));
  }

  @Test
  void slowHelperIsATransientError() {
    landBesideHost(Map.of("slow", "text"));
    job.runScript("piton mount first");
    // The others are its workers, which may exit at any time.
    List<ProcessHandle> processes = listHelperProcesses();
    ProcessHandle helper =
        processes.stream()
            .filter(process ->
                process.parent().filter(parent -> !processes.contains(parent)).isPresent())
            .findAny()
            .orElseThrow();
    Signal.STOP.sendTo(helper);
    try {
      assertThat(job.createCommand("piton mount second").run().assertExitCode(4).stderr())
          .contains("mount helper");
    } finally {
      Signal.CONT.sendTo(helper);
    }
    assertThat(
            job.runScript("test ! -e second; piton mount second >&2; cat first/slow second/slow"))
        .isEqualTo("texttext");
  }

  @Test
  void helperExitsWithoutHostAndMounts() throws IOException {
    landBesideHost(Map.of("exit", "text"));
    job.runScript("piton mount src");
    assertThat(listHelperProcesses()).isNotEmpty();
    cluster.stopNode(host, Signal.KILL);
    job.stop();
    Polling.waitUntil("the helper to exit", () -> listHelperProcesses().isEmpty());
    assertThat(JobContainer.getHelperDirectory(cluster).resolve("jobs")).isEmptyDirectory();

    // A helper that was started by itself is used in place of the host's own.
    Path program = Distribution.getHome().resolve("libexec/piton-mount-helper");
    try (RunningCommand helper = TestCommand.of(program, host.dataDirectory()).start();
        JobContainer other = new JobContainer(cluster, 0)) {
      Polling.waitUntil("the helper to listen", () -> helper.readStdout().contains("ready"));
      startHost();
      assertThat(other.runScript("piton mount src >&2; cat src/exit; piton unmount src"))
          .isEqualTo("text");
      assertThat(cluster.getProcess(host).children().filter(listHelperProcesses()::contains))
          .isEmpty();
    }
  }

  @Test
  void mountWithEditsIsResumedAfterReboot() throws IOException {
    landBesideHost(Map.of("reboot/directory/file", "old\n"));
    job.runScript(
        "piton mount edited; piton mount clean; cd edited/reboot; echo new >>directory/file; mv directory renamed");
    String later = landBesideHost(Map.of("reboot/later", "text"));
    // The helper dies first, so it sees no end of the mounts.
    List<ProcessHandle> helpers = listHelperProcesses();
    helpers.forEach(ProcessHandle::destroyForcibly);
    helpers.forEach(Processes::waitForExit);
    job.detachMounts("edited", "clean");
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    for (Path directory :
        FileOperations.listDirectory(JobContainer.getHelperDirectory(cluster).resolve("jobs"))) {
      Path record = directory.resolve("record");
      String text = Files.readSymbolicLink(record).toString().replace(bootId, "earlier");
      Files.delete(record);
      Files.createSymbolicLink(record, Path.of(text));
    }
    assertThat(job.runScript("piton mount clean")).isEqualTo(later);
    assertThat(job.runFailingScript("piton mount edited")).contains("from before the reboot");
    job.runScript("cd edited; test ! -e reboot/later; piton land -m Resumed");
    assertThat(job.runScript("piton cat reboot/renamed/file")).isEqualTo("old\nnew");
  }

  @Test
  void redactionDropsCachedPagesAfterTheHelperHasEnded() {
    String leak = landBesideHost(Map.of("orphan/secret", "orphan marker"));
    landBesideHost(Map.of("orphan/secret", "empty"));
    String blob =
        job.runScript(
            "piton mount src --rev " + leak + " >&2; sha256sum src/orphan/secret | cut -c-64");
    List<ProcessHandle> helpers = listHelperProcesses();
    helpers.forEach(ProcessHandle::destroyForcibly);
    helpers.forEach(Processes::waitForExit);
    cluster.waitForLogMessage(host, "the mount helper has ended");

    cluster.createCommand("redact", blob).runSuccessfully();

    Polling.waitUntil(
        "the read to fail",
        () ->
            job.createCommand("cat src/orphan/secret")
                .run()
                .stderr()
                .contains("Input/output error"));
  }

  @Test
  void revocationEndsTheReadsOfItsMountAloneAndKeepsItsEdits() {
    landBesideHost(
        Map.of(
            "revoked/cached",
            "cached",
            "revoked/unread",
            "unread",
            "revoked/edited",
            "old ",
            "revoked/.gitignore",
            "*.o\n",
            "revoked/.gitattributes",
            "*.bin binary\n"));
    String token =
        cluster
            .createCommand("token", "issue", cluster.getDirectory(), "--subject", "revoked-job")
            .runSuccessfully()
            .getStdout()
            .strip();
    job.runScript(
        "piton mount other; PITON_TOKEN="
            + token
            + " piton mount 'my src'; cd 'my src/revoked'; cat cached; printf edit >>edited");
    cluster.stopNode(host, Signal.TERM);
    startHost();

    cluster.createCommand("revoke", "--subject", "revoked-job").runSuccessfully();

    Polling.waitUntil(
        "the read to fail",
        () ->
            job.createCommand("cat 'my src/revoked/cached'")
                .run()
                .stderr()
                .contains("not permitted"));
    assertThat(job.runScript("cat other/revoked/unread")).isEqualTo("unread");
    assertThat(job.runFailingScript("cd 'my src/revoked'; mv unread copied; cat copied"))
        .contains("not permitted");
    assertThat(job.runScript("cd 'my src/revoked'; printf ' new' >created; cat edited created"))
        .isEqualTo("old edit new");
    job.runScript(
        "cd 'my src'; rm revoked/copied; touch revoked/ignored.o; piton status; piton land -m Edit --author 'Job <job@example.com>' revoked/edited");
    assertThat(cluster.createCommand("cat", "revoked/edited").runSuccessfully().getStdout())
        .isEqualTo("old edit");
  }

  @Test
  void hostThatStartsBesideAPausedHelperServesItsMounts() {
    landBesideHost(Map.of("stalled/unread", "text"));
    job.runScript("piton mount src");
    cluster.stopNode(host, Signal.KILL);
    List<ProcessHandle> helpers = listHelperProcesses();

    helpers.forEach(Signal.STOP::sendTo);
    try {
      startHost();
      cluster.waitForLogMessage(host, "cannot serve mounts");
    } finally {
      helpers.forEach(Signal.CONT::sendTo);
    }

    Polling.waitUntil(
        "the read to succeed",
        () -> job.createCommand("cat src/stalled/unread").run().getStdout().equals("text"));
  }

  @Test
  void updateRemovesARedactedFile() {
    landBesideHost(Map.of("outgoing/secret", "outgoing marker"));
    job.runScript("piton mount src");
    landBesideHost(Map.of("outgoing/secret", "cleaned"));
    cluster
        .createCommand("redact", Digest.compute("outgoing marker".getBytes(UTF_8)))
        .runSuccessfully();

    assertThat(job.runScript("cd src; piton update >&2; cat outgoing/secret")).isEqualTo("cleaned");
  }
}
