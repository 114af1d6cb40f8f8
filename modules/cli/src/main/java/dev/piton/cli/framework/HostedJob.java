package dev.piton.cli.framework;

import dev.piton.api.Repository;
import dev.piton.api.query.Queries;
import dev.piton.model.ChangesetId;
import dev.piton.workspace.checkout.CheckoutTarget;
import dev.piton.workspace.mount.Mounter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job whose command runs in its host cache. The command reads the host's own repository, and must
 * touch no file except through {@link #getTarget}: the host's files and rights are not the job's.
 */
public interface HostedJob {
  /** The host cannot run this command, and the job should start a JVM. */
  final class DeclinedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DeclinedException(String reason) {
      super(reason, null, false, false);
    }
  }

  Repository getRepository();

  Queries getQueries();

  /** Returns the job's view of {@code directory}, the only one that it lets the host change. */
  CheckoutTarget getTarget(Path directory);

  Mounter getMounter();

  static CommandException createMountError(String cause) {
    return new CommandException(
        ExitCode.ERROR, "mounts are unavailable: " + cause + "; piton checkout needs no mount");
  }

  /** Returns the tip that an earlier attempt of this command printed from or published, or null. */
  default @Nullable ChangesetId findPinnedMain() {
    return getPinnedTips().isEmpty() ? null : getPinnedTips().getFirst();
  }

  default void pinMain(ChangesetId tip) {
    pinTips(List.of(tip));
  }

  /** Returns the tips of {@link #pinTips}, also those of an earlier attempt. */
  List<ChangesetId> getPinnedTips();

  void pinTips(List<ChangesetId> tips);

  /** Names {@code changeset} in the host's request log. */
  void recordRead(ChangesetId changeset);

  /** Waits for the memory to stream {@code sizeBytes}. Call it at most once. */
  void reserveOutputMemory(long sizeBytes);
}
