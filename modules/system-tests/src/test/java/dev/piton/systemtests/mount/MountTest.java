package dev.piton.systemtests.mount;

import static dev.piton.systemtests.mount.JobContainer.UNPRIVILEGED_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.io.FileOperations;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.MountSupport;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unprivileged jobs with mounts, each in its own namespaces. */
class MountTest {
  @AutoClose
  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  @AutoClose private final JobContainer job = new JobContainer(cluster, UNPRIVILEGED_ID);

  @BeforeAll
  static void startCluster() throws IOException {
    MountSupport.assumeMountsAreAvailable();
    cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);
    cluster.getApi().landFiles("Add a file", Map.of("README", "text"));
  }

  @Test
  void agentGuidesTaskLandsWithGitAfterTestingInAMount() throws IOException {
    cluster
        .getApi()
        .landFiles(
            "Add the limits",
            Map.of(
                "libs/core/limits.txt",
                "timeout = 30\n",
                "services/api/test.sh",
                "grep 60 \"$(dirname \"$0\")/../../libs/core/limits.txt\"\n"));
    String guide = Files.readString(Distribution.getCheckout().resolve("docs/agent-guide.md"));
    job.runScript(
        "git config --global user.name Agent; git config --global user.email agent@example.com");
    assertThat(job.runScript(guide.split("```bash\n", -1)[1].split("```", -1)[0]))
        .contains("timeout = 60");
    assertThat(job.runScript("piton cat libs/core/limits.txt")).isEqualTo("timeout = 60");
    assertThat(
            job.runScript(
                "piton mount src >id; cd src; echo 'timeout = 61' >libs/core/new; piton grep 'timeout = 6'"))
        .isEqualTo("libs/core/limits.txt:1:timeout = 60\nlibs/core/new:1:timeout = 61");
  }

  @Test
  void jobBuildsEditsRenamesAndLandsWhileMergesLand() {
    cluster
        .getApi()
        .landFiles(
            "Add a program",
            Map.of(
                "app/.gitignore", "out\n",
                "app/Makefile",
                    "out: $(wildcard */*.c) ../lib/value.h\n\tcc -I../lib -o out $(wildcard */*.c)\n",
                "app/src/main.c",
                    "#include <stdio.h>\n#include \"value.h\"\nint main(void) { printf(\"a%d\", VALUE); }\n",
                "lib/value.h", "#define VALUE 1\n"));
    AtomicBoolean isDone = new AtomicBoolean();
    CompletableFuture<Void> merges =
        CompletableFuture.runAsync(() -> {
          for (int index = 0; !isDone.get(); index++) {
            cluster.getApi().landFiles("Merge", Map.of("merges/" + index % 50, "text" + index));
          }
        });
    try {
      assertThat(job.runScript("piton mount src app >id; cd src/app; make -s; ./out"))
          .isEqualTo("a1");
      cluster.getApi().landFiles("Raise the value", Map.of("lib/value.h", "#define VALUE 2\n"));
      assertThat(job.runScript("cat src/lib/value.h")).isEqualTo("#define VALUE 1");
      assertThat(job.runScript("cd src/app; piton update >&2; make -s; ./out")).isEqualTo("a2");
      job.runScript(
          "cd src/app; mv src source; sed -i s/a%d/b%d/ source/main.c; piton commit -m Rename");
      assertThat(job.runScript("cd src/app; piton rebase >&2; make -s; ./out")).isEqualTo("b2");
      job.runScript("cd src; piton land");
    } finally {
      isDone.set(true);
      merges.join();
    }
    assertThat(job.runScript("piton cat app/source/main.c")).contains("b%d");
    assertThat(job.runFailingScript("piton cat app/src/main.c")).contains("does not exist");
    assertThat(job.runFailingScript("piton unmount src"))
        .contains("the untracked file \"app/out\"");
    assertThat(job.runScript("rm src/app/out; piton unmount src; ls -A src")).isEmpty();
  }

  @Test
  void mountOfABranchLandsThere() {
    cluster.getApi().landFiles("Add a file", Map.of("released/a", "1"));
    job.runScript("piton branch mounted; piton mount src --rev branch:mounted");
    job.runScript(
        "cd src; echo 2 >released/a; piton land -m Fix; cd ..; piton mount other --rev branch:mounted");

    assertThat(job.runScript("cat other/released/a; piton cat released/a")).isEqualTo("2\n1");
  }

  @Test
  void moveToAnIgnoredPathStopsALandButADeletionBesideACopyDoesNot() {
    cluster
        .getApi()
        .landFiles(
            "Add files",
            Map.of("move/.gitignore", "build/\n", "move/a", "1", "move/b", "2", "move/c", "3"));
    job.runScript("piton mount src; cd src/move; mkdir -p build/lib; cp -p a b c build/lib");
    job.runScript("cd src/move; rm a; piton land -m Delete");

    job.runScript("cd src/move; mv b build/renamed; echo edited >>build/renamed");

    assertThat(job.runScript("cd src; piton land -m Move 2>&1 || echo exit=$?"))
        .contains("move/build/renamed", "exit=3");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void randomOperationsHaveTheSameEffectAsInCheckout(int seed) {
    Random random = new Random(seed);
    String root = "random" + seed;
    RandomOperations operations = new RandomOperations(random);
    Map<String, String> files = new HashMap<>();
    operations.createFiles().forEach((path, text) -> files.put(root + "/" + path, text));
    cluster.getApi().landFiles("Add files", files);
    for (int round = 0; round < 3; round++) {
      // Each round's mount is a delta over an earlier one, with what the last round landed.
      job.runScript("piton mount mounted; piton checkout plain --clean");
      for (int step = 0; step < 2; step++) {
        String script = operations.createScript(40);
        String expected = job.runScript("cd plain/" + root + "\n" + script);
        assertThat(job.runScript("cd mounted/" + root + "\n" + script)).isEqualTo(expected);
        String report = "; piton status | tail -n +2; piton diff";
        assertThat(job.runScript("cd mounted" + report))
            .isEqualTo(job.runScript("cd plain" + report));
        String discard =
            "; piton discard "
                + root
                + "/"
                + operations.chooseName()
                + " >/dev/null 2>&1 || echo failed";
        assertThat(job.runScript("cd mounted" + discard))
            .isEqualTo(job.runScript("cd plain" + discard));
      }
      job.runScript("cd mounted; piton land -m Round");
      assertThat(job.runScript("cd mounted; piton diff")).isEmpty();
      String listing = "; find . ! -type d -exec cksum {} + 2>/dev/null | sort";
      assertThat(job.runScript("piton mount landed >&2; cd landed/" + root + listing))
          .isEqualTo(job.runScript("cd plain/" + root + listing));
      job.runScript("piton unmount landed; piton unmount mounted --clean");
    }
  }

  @Test
  void statusReadsOnlyChangedDirectories() {
    Map<String, String> files = new HashMap<>();
    for (int index = 0; index < 2000; index++) {
      files.put("wide/%d/%d/%d".formatted(index / 200, index / 10, index), "text" + index);
    }
    cluster.getApi().landManyFiles("Add files", files);
    job.runScript("piton mount src; echo edit >>src/wide/3/70/700");
    double requestCount = cluster.getApi().readMetric("mount_requests_total");
    assertThat(job.runScript("cd src; piton status | tail -n +2"))
        .matches("modified +wide/3/70/700");
    assertThat(cluster.getApi().readMetric("mount_requests_total") - requestCount)
        .isBetween(1.0, 150.0);
  }

  @Test
  void coldHostFetchesManyFilesInFewRequests() {
    Map<String, String> files = new HashMap<>();
    for (int index = 0; index < 3000; index++) {
      files.put("cold/%d/%d/%d".formatted(index / 100, index / 4, index), "cold" + index + "\n");
    }
    cluster.getApi(cluster.getNodes("region").getFirst()).landManyFiles("Add files", files);
    double requestCount = cluster.getApi().readMetric("upstream_requests_total");
    assertThat(
            job.runScript(
                "piton mount src >&2; find src/cold -type f -exec cat {} + | sort -u | wc -l"))
        .isEqualTo("3000");
    assertThat(cluster.getApi().readMetric("upstream_requests_total") - requestCount)
        .isBetween(1.0, 150.0);
  }

  @Test
  void namedPathsReachTheKernelWithoutBeingRead() {
    assumeTrue(Runtime.getRuntime().availableProcessors() > 2, "readahead needs a spare core");
    Map<String, String> files = new HashMap<>();
    for (int index = 0; index < 300; index++) {
      files.put("named/%d/%d".formatted(index % 2, index), "named" + index + "\n");
    }
    cluster.getApi(cluster.getNodes("region").getFirst()).landFiles("Add files", files);
    double requestCount = cluster.getApi().readMetric("mount_requests_total");
    job.runScript("piton mount src named");
    Polling.waitUntil(
        "a read of each file",
        () -> cluster.getApi().readMetric("mount_requests_total") >= requestCount + files.size());
    assertThat(job.runScript("cat src/named/*/* | sort -u | wc -l")).isEqualTo("300");
  }

  @Test
  void mountFetchesNewVersionsOfWhatEarlierJobsRead() {
    HttpApi region = cluster.getApi(cluster.getNodes("region").getFirst());
    region.landFiles("Add a file", Map.of("earlier/a/b/file", "old"));
    job.runScript("piton mount first; cat first/earlier/a/b/file");
    String edited = region.landFiles("Edit the file", Map.of("earlier/a/b/file", "new version"));
    double objectCount = cluster.getApi().readMetric("upstream_objects_total");
    job.runScript("piton mount second --rev " + edited);
    // The changeset, four trees and the blob.
    Polling.waitUntil(
        "the objects",
        () -> cluster.getApi().readMetric("upstream_objects_total") >= objectCount + 6);
    double fetchedCount = cluster.getApi().readMetric("upstream_objects_total");
    assertThat(job.runScript("cat second/earlier/a/b/file")).isEqualTo("new version");
    assertThat(cluster.getApi().readMetric("upstream_objects_total")).isEqualTo(fetchedCount);
  }

  @Test
  void refusalsMountNothingAndCreateNothing() {
    assertThat(job.runFailingScript("PITON_TOKEN=a.b.c piton mount new/src")).contains("token");
    assertThat(job.runFailingScript("piton mount new/src absent")).contains("does not exist");
    assertThat(
            job.runFailingScript(
                "PITON_URL=" + cluster.getFirstHost().url() + " piton mount new/src"))
        .contains("mounts are unavailable", "piton checkout");
    assertThat(
            job.runScript("test ! -e new; mkdir full; touch full/file; ln -s ../distribution link"))
        .isEmpty();
    assertThat(job.runFailingScript("piton mount full")).contains("is not empty");
    assertThat(job.runFailingScript("piton mount full/file")).contains("is not a directory");
    assertThat(job.runFailingScript("piton mount link")).contains("belongs to another user");
    assertThat(job.runFailingScript("piton unmount full --clean")).contains("is not a mount");
    assertThat(job.runScript("cat /proc/self/mountinfo")).doesNotContain("overlay piton");
  }

  @Test
  void mountIsConfinedToItsJob() {
    job.runScript("piton mount src; echo edit >>src/README");
    assertThat(job.runScript("findmnt -no OPTIONS src")).contains("nosuid", "nodev");
    assertThat(job.runScript("stat -c %u:%g:%a src/README")).isEqualTo("54321:54321:644");
    assertThat(job.runFailingScript("cd ../cluster/data/*.mounts; test -r jobs")).isEmpty();
    assertThat(job.runFailingScript("piton mount src")).contains("is a mount already");
    assertThat(job.runFailingScript("piton checkout src --clean")).contains("is a mount");
    assertThat(job.runFailingScript("piton unmount src")).contains("a local edit at \"README\"");
    assertThat(job.getHome().resolve("src")).isEmptyDirectory();
    try (JobContainer other = new JobContainer(cluster, UNPRIVILEGED_ID + 1)) {
      assertThat(other.runScript("piton mount src >&2; stat -c %u src/README; cat src/README"))
          .isEqualTo("54322\ntext");
    }
  }

  @Test
  void endOfContainerRemovesItsFiles() throws IOException {
    job.runScript(
        "piton mount src; cd src; for level in $(seq 300); do mkdir d; cd d; done; echo text >file; chmod 0 .");
    Path helper = JobContainer.getHelperDirectory(cluster);
    assertThat(FileOperations.listDirectory(helper.resolve("jobs"))).isNotEmpty();
    job.stop();
    for (String name : List.of("jobs", "trash", "saved")) {
      Polling.waitUntil(
          name + " to be empty",
          () -> FileOperations.listDirectory(helper.resolve(name)).isEmpty());
    }
  }

  @Test
  void kernelForgetsOldViewsWhileTheirMountsStayRight() {
    Map<String, String> files = new HashMap<>();
    for (int index = 0; index < 20; index++) {
      files.put("views/" + index + "/file", "first");
    }
    cluster.getApi().landFiles("Add files", files);
    job.runScript("piton mount oldest; cat oldest/views/0/file");
    double[] nodeCounts = new double[2];
    for (int round = 0; round < 2; round++) {
      for (int index = 0; index < 20; index++) {
        String text = "version" + round + "." + index;
        files.replaceAll((_, _) -> text);
        cluster.getApi().landFiles("Edit files", files);
        assertThat(job.runScript("piton mount src >&2; cat src/views/*/file; piton unmount src"))
            .isEqualTo(text.repeat(20));
      }
      nodeCounts[round] = cluster.getApi().readMetric("mount_nodes");
    }
    // Each view has 42 nodes.
    assertThat(nodeCounts[1]).isBetween(42.0, nodeCounts[0] + 200);
    assertThat(job.runScript("cat oldest/views/*/file")).isEqualTo("first".repeat(20));
  }

  @Test
  void redactionDropsTheCachedPagesOfAFile() {
    String leak =
        cluster
            .getApi()
            .landFiles("Leak", Map.of("redacted/secret", "marker", "redacted/other", "public"));
    cluster.getApi().landFiles("Fix", Map.of("redacted/secret", "empty"));
    String blob =
        job.runScript(
            "piton mount src --rev " + leak + " >&2; sha256sum src/redacted/secret | cut -c-64");

    cluster.createCommand("redact", blob).runSuccessfully();

    Polling.waitUntil(
        "the read to fail",
        () ->
            job.createCommand("cat src/redacted/secret")
                .run()
                .stderr()
                .contains("Input/output error"));
    assertThat(job.runScript("cat src/redacted/other")).isEqualTo("public");
    cluster.createCommand("unredact", blob).runSuccessfully();
    Polling.waitUntil(
        "the read to work",
        () -> job.createCommand("cat src/redacted/secret").run().getStdout().equals("marker"));
  }

  @Test
  void versionsOfAFileHaveDifferentTimesInThePast() {
    cluster.getApi().landFiles("Add a limit", Map.of("times/limit", "30"));
    job.runScript("piton mount first");
    cluster.getApi().landFiles("Raise the limit", Map.of("times/limit", "60"));

    String times =
        job.runScript("piton mount second >&2; stat -c %Y first/times/limit second/times/limit");

    assertThat(times.lines().map(line -> Instant.ofEpochSecond(Long.parseLong(line))))
        .doesNotHaveDuplicates()
        .allMatch(time -> time.isBefore(Instant.parse("2020-01-01T00:00:00Z")));
  }

  @Test
  void directoryThatMovesToAnIgnoredPathStopsALand() {
    cluster
        .getApi()
        .landFiles(
            "Add files",
            Map.of("moved/.gitignore", "build/\n", "moved/tools/run", "original text"));
    job.runScript(
        "piton mount src; cd src/moved; mv tools build; echo rewritten >build/new; mv build/new build/run");

    assertThat(job.runScript("cd src; piton land -m Move 2>&1 || echo exit=$?"))
        .contains("moved/build/run", "exit=3");
  }

  @Test
  void resolutionKeepsTheDraftsSideOfABinaryConflict() {
    cluster.getApi().landFiles("Add an image", Map.of("binary/assets/image", "\0base"));
    job.runScript(
        "piton mount first; cd first; printf '\\0draft' >binary/assets/image; piton commit -m Edit >../draft");
    cluster.getApi().landFiles("Edit the image", Map.of("binary/assets/image", "\0main"));
    job.runScript(
        "piton mount second --rev $(cat draft); cd second; piton rebase --merge || test $? = 3");

    job.runScript("cd second; piton land --resolved");

    assertThat(job.runScript("piton cat binary/assets/image")).endsWith("draft");
  }
}
