package dev.piton.systemtests.mount;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.MountSupport;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A mount point changes no directory above it, and must still be seen as in a checkout. */
class MountPointsTest {
  @AutoClose
  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  @AutoClose private final JobContainer job = new JobContainer(cluster, 0);

  @BeforeAll
  static void startCluster() throws IOException {
    MountSupport.assumeMountsAreAvailable();
    cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);
    cluster
        .getApi()
        .landFiles(
            "Add files", Map.of("my app/generated/old", "text\n", "app/config/key", "first"));
  }

  @Test
  void updateRefusesAMaskedFile() {
    job.runScript("piton mount src; mount --bind /dev/null src/app/config/key");
    cluster.getApi().landFiles("Change the key", Map.of("app/config/key", "second"));

    assertThat(job.runFailingScript("cd src; piton update")).contains("masks");
  }

  @Test
  void statusAndUnmountSeeTheFilesOfAVolume() {
    job.runScript(
        """
        piton mount 'the src'
        cd 'the src/my app'
        mount -t tmpfs volume generated
        echo text >generated/old
        echo new >generated/new
        """);

    assertThat(job.runScript("cd 'the src'; piton status")).contains("my app/generated/new");
    assertThat(job.runFailingScript("piton unmount 'the src'")).contains("my app/generated/new");
    assertThat(
            job.runFailingScript(
                "unshare --mount sh -ec \"mount -t tmpfs none /proc; piton unmount 'the src'\""))
        .contains("my app/generated/new");
    job.runScript("rm 'the src/my app/generated/new'; piton unmount 'the src'");
  }

  @Test
  void viewOfTheMetadataRunsNoProgram() {
    job.runScript("piton mount src; cp /bin/true src/.piton/program");

    assertThat(job.createCommand("src/.piton/mount/program").run().stderr())
        .contains("Permission denied");
  }
}
