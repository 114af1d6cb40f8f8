package dev.piton.cli.workspace;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.Repository;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.model.ChangesetId;
import dev.piton.model.Limits;
import dev.piton.model.Utf8;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.commit.KeyedDrafts;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that makes the rerun of a land, a commit or a revert exact. */
final class IdempotencyOption {
  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Every run with this key, on any machine, has one effect and prints one id.")
  private @Nullable String key;

  @Nullable String findKey() {
    if (key != null
        && (key.isEmpty()
            || Utf8.countBytes("--idempotency-key", key) > Limits.MAX_IDEMPOTENCY_KEY_BYTES)) {
      throw new CommandException(
          ExitCode.USAGE,
          "--idempotency-key needs 1 to " + Limits.MAX_IDEMPOTENCY_KEY_BYTES + " bytes");
    }
    return key;
  }

  /**
   * Runs {@code action}, which lists a draft as the given caller, unless the key has a draft. In
   * that case it prints that draft.
   */
  void runOnce(
      Invocation invocation,
      String command,
      JsonOption json,
      @Nullable Workspace workspace,
      Consumer<Caller> action) {
    String checkedKey = findKey();
    if (checkedKey == null) {
      action.accept(invocation.getCaller());
      return;
    }
    Repository repository = invocation.getRepository();
    Caller caller = KeyedDrafts.addKey(invocation.getCaller(), command, checkedKey);
    ChangesetId draft = KeyedDrafts.findDraft(repository, caller);
    if (draft == null) {
      try {
        action.accept(caller);
        return;
      } catch (KeyedDrafts.KeyTakenException _) {
        draft = requireNonNull(KeyedDrafts.findDraft(repository, caller));
      }
    }
    printReplay(invocation, json, workspace, draft);
  }

  private static void printReplay(
      Invocation invocation, JsonOption json, @Nullable Workspace workspace, ChangesetId draft) {
    record Report(ChangesetId changeset, @Nullable Long sequence, boolean replayed) {}
    DraftStatus status =
        invocation.getRepository().getDrafts().readStatuses(List.of(draft)).getFirst();
    if (workspace != null && status.state() == DraftState.OPEN) {
      KeyedDrafts.tryMoveToResult(workspace, draft);
    }
    if (json.isEnabled()) {
      invocation.getStdout().printJson(new Report(draft, null, true));
    } else {
      invocation.getStdout().printLine(draft.toString());
    }
    invocation.printWarning(
        "replayed: an earlier run with this key created the draft, which is %s; this run stored nothing%s"
            .formatted(
                status.state().name().toLowerCase(Locale.ROOT),
                workspace == null || workspace.getState().base().changeset().equals(draft)
                    ? ""
                    : ", and the workspace keeps its base"));
  }
}
