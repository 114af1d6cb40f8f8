package dev.piton.mount;

import static dev.piton.api.JobScheduler.FILE_WEIGHT_BYTES;
import static dev.piton.api.JobScheduler.STEP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.JobScheduler;
import dev.piton.api.JobScheduler.Job;
import dev.piton.model.Tree;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The host has one core, and a thread's id without its last digit is its namespace. */
class MountJobsTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final JobScheduler scheduler = new JobScheduler(1, nowNanos::get);
  private final MountJobs jobs =
      new MountJobs(scheduler, threadId -> Integer.toString(threadId / 10), nowNanos::get);

  private Job beginJob(int processId, int fileCount) {
    return jobs.beginJob(processId, List.of(new TreeValue.Directory(Tree.EMPTY_ID, fileCount, 0)));
  }

  private static FuseRequest createLookup(int threadId) {
    return new FuseRequest(FuseRequest.LOOKUP, 1, Node.ROOT_ID, threadId, ByteBuffer.allocate(1));
  }

  /** Returns the result for the last request of one step, and asserts that no other waits. */
  private @Nullable Job chargeStep(int threadId) {
    for (int index = 1; index < STEP_BYTES / FILE_WEIGHT_BYTES; index++) {
      assertThat(jobs.chargeRequest(createLookup(threadId))).isNull();
    }
    return jobs.chargeRequest(createLookup(threadId));
  }

  @Test
  void defersEveryThreadOfLargerMount() {
    Job large = beginJob(10, 100_000);
    var _ = beginJob(20, 3_000);

    assertThat(chargeStep(21)).isNull();
    assertThat(chargeStep(11)).isSameAs(large);
    assertThat(chargeStep(12)).isSameAs(large);
    assertThat(chargeStep(22)).isNull();
  }

  @Test
  void mountsWithoutPathsRunInOrderOfArrivalBeforeLargeOnes() {
    Job large = beginJob(10, 100_000);
    var _ = jobs.beginJob(20, List.of());
    Job later = jobs.beginJob(30, List.of());

    assertThat(chargeStep(21)).isNull();
    assertThat(chargeStep(31)).isSameAs(later);
    assertThat(chargeStep(11)).isSameAs(large);
  }

  @Test
  void smallCommandDefersSmallerMountButNoRequestOfKernel() {
    Job mount = beginJob(10, 20);
    try (Job _ = scheduler.beginJob()) {
      assertThat(chargeStep(11)).isSameAs(mount);
      assertThat(chargeStep(0)).isNull();
    }
  }

  @Test
  void readsAfterIdleTimeoutAreNewJob() {
    Job large = beginJob(10, 100_000);
    assertThat(jobs.getJob(createLookup(11))).isSameAs(large);

    nowNanos.set(MountJobs.IDLE_TIMEOUT.toNanos());

    assertThat(jobs.getJob(createLookup(11)).getRank()).isEqualTo(MountJobs.DEFAULT_JOB_BYTES);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsNamespaceOfPeerProcess(@TempDir Path directory) throws IOException {
    UnixDomainSocketAddress address = UnixDomainSocketAddress.of(directory.resolve("s"));
    try (ServerSocketChannel _ =
            ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address);
        SocketChannel channel = SocketChannel.open(address)) {
      int processId = SocketDescriptors.findPeerProcess(channel);

      assertThat(processId).isEqualTo(ProcessHandle.current().pid());
      assertThat(Callers.readNamespace(processId))
          .matches("\\d+ ")
          .isSubstringOf(Files.readAllLines(Path.of("/proc/self/mountinfo")).getFirst());
      assertThat(Callers.readNamespace(0)).isEmpty();
    }
  }
}
