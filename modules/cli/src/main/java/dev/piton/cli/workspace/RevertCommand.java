package dev.piton.cli.workspace;

import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.StoredDraftKeys;
import dev.piton.api.query.ConflictException;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.ChangesetId;
import dev.piton.query.merge.DraftRewriter;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "revert",
    description = {
      "Create a draft that undoes a changeset, and print its id.",
      "A workspace moves to the draft, so that piton land lands it."
    })
public final class RevertCommand implements Subcommand {
  /** The stored key also covers the base and the change, so a rerun finds the earlier draft. */
  private static final String DRAFT_KEY = "revert";

  @Parameters(paramLabel = "ID", description = "A changeset id, a sequence number or git:COMMIT.")
  private Revision reverted;

  @Option(
      names = "--author",
      paramLabel = "TEXT",
      description =
          "\"Name <address>\" (default: PITON_AUTHOR, GIT_AUTHOR_NAME, then the token's subject).")
  private @Nullable String author;

  @Option(
      names = "--merge",
      description = "Move despite conflicts, and write conflict markers into text files.")
  private boolean keepsConflicts;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    if (!keepsConflicts && Workspace.findRoot(invocation.getWorkingDirectory()) == null) {
      Workspaces.printChangeset(
          invocation,
          json,
          new Base(
              findOrCreateRevert(invocation, invocation.getRepository().readMain().changeset()),
              null));
      return;
    }
    try (Workspace workspace = Workspaces.openWorkspace(invocation)) {
      workspace.checkNoPendingLand();
      workspace.checkNoPendingRebase();
      Workspaces.printUpdate(invocation, json, workspace, moveToRevert(invocation, workspace));
    } catch (ConflictException e) {
      throw Workspaces.describeConflict("the revert", e);
    }
  }

  private UpdateResult moveToRevert(Invocation invocation, Workspace workspace) {
    Base base = workspace.getState().base();
    Revision onto = base.isDraft() ? new Revision.Id(base.changeset()) : Revision.main();
    if (!keepsConflicts) {
      Repository repository = invocation.getRepository();
      reverted = new Revision.Id(reverted.resolveId(repository));
      ChangesetId ontoId = onto.resolveId(repository);
      return Workspaces.createRebases(invocation, workspace)
          .moveToNewDraft(
              new DraftRewriter(repository)
                  .previewRevert(invocation.getCaller(), reverted.resolveId(repository), ontoId),
              () -> createWorkspaceRevert(invocation, base, ontoId));
    }
    ChangesetId draft;
    try {
      draft = createWorkspaceRevert(invocation, base, onto.resolveId(invocation.getRepository()));
    } catch (ConflictException e) {
      // A revert onto the changeset itself cannot conflict, and its rebase takes resolutions.
      return Workspaces.createRebases(invocation, workspace)
          .rebaseDraft(createRevert(invocation, reverted), new Revision.Id(e.getOnto()), true);
    }
    return workspace.update(UpdateRequest.of(new Revision.Id(draft), keepsConflicts));
  }

  /** Returns a revert whose parent is {@code onto}, which is {@code base} or the tip of main. */
  private ChangesetId createWorkspaceRevert(Invocation invocation, Base base, ChangesetId onto) {
    if (base.isDraft()) {
      return createRevert(invocation, new Revision.Id(onto));
    }
    ChangesetId draft = findOrCreateRevert(invocation, onto);
    return onto.equals(invocation.getRepository().readChangeset(draft).parent())
        ? draft
        : invocation.getQueries().rebaseDraft(invocation.getCaller(), draft, new Revision.Id(onto));
  }

  /**
   * Returns the open draft of this subject's earlier revert onto main, or a new one onto {@code
   * tip}.
   */
  private ChangesetId findOrCreateRevert(Invocation invocation, ChangesetId tip) {
    Repository repository = invocation.getRepository();
    Caller caller =
        invocation
            .getCaller()
            .withDraftKey(
                StoredDraftKeys.BASE_INDEPENDENT_PREFIX
                    + DRAFT_KEY
                    + reverted.resolveId(repository));
    while (true) {
      ChangesetId draft = createRevert(invocation, caller, new Revision.Id(tip));
      if (tip.equals(repository.readChangeset(draft).parent())) {
        return draft;
      }
      ChangesetId openDraft =
          repository.getDrafts().readStatuses(List.of(draft)).getFirst().openDraft();
      if (openDraft != null) {
        return openDraft;
      }
      caller = caller.deriveDraftKey(draft);
    }
  }

  private ChangesetId createRevert(Invocation invocation, Revision onto) {
    return createRevert(invocation, invocation.getCaller().withDraftKey(DRAFT_KEY), onto);
  }

  private ChangesetId createRevert(Invocation invocation, Caller caller, Revision onto) {
    return StoredDraftKeys.skipAbandonedKeys(
        caller,
        keyed ->
            invocation
                .getQueries()
                .revertChangeset(
                    keyed,
                    reverted.resolveId(invocation.getRepository()),
                    onto,
                    Workspaces.findAuthor(invocation, author).orElse(null)));
  }
}
