package dev.piton.systemtests.mount;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.io.FileOperations;
import dev.piton.model.Changeset;
import dev.piton.model.RepositoryPath;
import dev.piton.systemtests.harness.MountSupport;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Processes;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.WorkspaceState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** After a reboot, a mount's edits return to their own job, or to none. */
class MountRebootTest {
  @AutoClose
  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  @AutoClose private final JobContainer job = new JobContainer(cluster, 0);

  @BeforeAll
  static void startCluster() throws IOException {
    MountSupport.assumeMountsAreAvailable();
    cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);
    cluster.getApi().landFiles("Add a file", Map.of("app/file", "base"));
  }

  /** The helper dies first, so it sees no end of the mounts. */
  private static void killHelper() {
    List<ProcessHandle> helpers = JobContainer.listHelperProcesses(cluster);
    helpers.forEach(ProcessHandle::destroyForcibly);
    helpers.forEach(Processes::waitForExit);
  }

  private static List<Path> listMounts() throws IOException {
    List<Path> mounts = new ArrayList<>();
    for (String name : List.of("jobs", "saved")) {
      mounts.addAll(
          FileOperations.listDirectory(JobContainer.getHelperDirectory(cluster).resolve(name)));
    }
    return mounts;
  }

  private void simulateReboot(String... mountedNames) throws IOException {
    killHelper();
    job.detachMounts(mountedNames);
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    for (Path directory : listMounts()) {
      Path record = directory.resolve("record");
      String text = Files.readSymbolicLink(record).toString().replace(bootId, "earlier");
      Files.delete(record);
      Files.createSymbolicLink(record, Path.of(text));
    }
  }

  @Test
  void containersOfOneImageGetTheirOwnEdits() throws IOException {
    job.runScript(
        """
        mkdir -p image/src
        for name in first second; do
          mkdir $name $name-upper $name-work
          mount -t overlay -o lowerdir=image,upperdir=$name-upper,workdir=$name-work root $name
          piton mount $name/src
          echo $name >$name/src/app/file
        done
        """);
    simulateReboot("first/src", "second/src");

    for (String name : List.of("first", "second")) {
      assertThat(job.runFailingScript("piton mount " + name + "/src"))
          .contains("from before the reboot");
      assertThat(job.runScript("cat " + name + "/src/app/file")).isEqualTo(name);
    }
  }

  @Test
  void jobsThatSharedADirectoryGetNoEdits() throws IOException {
    job.runScript("mkdir src");
    String script =
        "exec unshare --mount sh -ec 'piton mount src; echo edit >src/app/file; echo ready; exec sleep infinity'";
    try (RunningCommand other = job.createCommand(script).start()) {
      Polling.waitUntil("the other mount", () -> other.readStdout().contains("ready"));
      job.runScript("piton mount src; echo edit >src/app/file");
      simulateReboot("src");
    }

    assertThat(job.runFailingScript("piton mount src")).contains("several jobs");
    assertThat(job.runFailingScript("piton mount src")).contains("several jobs");
    assertThat(job.runScript("piton mount src >&2; cat src/app/file")).isEqualTo("base");
  }

  @Test
  void laterMountSupersedesOneOfAnEarlierHelper() throws IOException {
    job.runScript("piton mount src; echo earlier >src/app/file");
    killHelper();
    job.detachMounts("src");
    job.runScript("piton mount src; echo later >src/app/file");
    simulateReboot("src");

    assertThat(job.runFailingScript("piton mount src")).contains("from before the reboot");
    assertThat(job.runScript("cat src/app/file")).isEqualTo("later");
  }

  @Test
  void resumedMountThatWasNotReportedIsSavedAgain() throws IOException {
    job.runScript(
        "piton mount src; echo edit >src/app/file; cp src/.piton/state state; echo damaged >new; mv new src/.piton/state");
    simulateReboot("src");

    // The check fails after the attachment, and the namespace then ends.
    assertThat(job.runFailingScript("unshare --mount piton mount src")).contains("is damaged");
    Path jobs = JobContainer.getHelperDirectory(cluster).resolve("jobs");
    Polling.waitUntil("the end of the mount", () -> FileOperations.listDirectory(jobs).isEmpty());
    assertThat(job.runFailingScript("piton mount src")).contains("is damaged");

    assertThat(job.runFailingScript("cp state src/.piton/state; piton mount src"))
        .contains("from before the reboot");
    assertThat(job.runScript("cat src/app/file; piton unmount src --clean; piton unmount src"))
        .isEqualTo("edit");
    Polling.waitUntil("the end of the mount", () -> FileOperations.listDirectory(jobs).isEmpty());
    assertThat(job.runScript("piton mount src >&2; cat src/app/file")).isEqualTo("base");
  }

  @Test
  void firstStateSurvivesAPowerFailure() throws IOException {
    job.runScript("piton mount src; echo edit >src/app/file; : >src/.piton/state");
    simulateReboot("src");

    assertThat(job.runFailingScript("piton mount src")).contains("a local edit");
  }

  @Test
  void unmountAfterARebootRefusesOrDiscardsTheSavedEdits() throws IOException {
    job.runScript(
        "for name in kept cleaned; do piton mount $name; echo edit >$name/app/file; done");
    simulateReboot("kept", "cleaned");

    assertThat(job.runFailingScript("piton unmount kept")).contains("a local edit");
    assertThat(
            job.runScript(
                "piton unmount kept --clean; piton unmount cleaned --clean; ls -A cleaned"))
        .isEmpty();
    assertThat(job.runScript("piton mount cleaned >&2; cat cleaned/app/file")).isEqualTo("base");
  }

  @Test
  void mountReplacesTheTemporaryMountOfAKilledUnmount() throws IOException {
    job.runScript("piton mount src --rev 0");
    Files.write(
        job.getHome().resolve("state"),
        WorkspaceState.of(new Base(Changeset.GENESIS_ID, 0L), List.of(RepositoryPath.ROOT), 1)
            .encode());
    job.runScript("cp state src/.piton/state");

    assertThat(job.runScript("piton mount src >&2; cat src/app/file")).isEqualTo("base");
  }
}
