package dev.piton.cli.workspace;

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
          invocation, json, new Base(createRevert(invocation, Revision.main()), null));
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
              () -> createRevert(invocation, new Revision.Id(ontoId)));
    }
    ChangesetId draft;
    try {
      draft = createRevert(invocation, onto);
    } catch (ConflictException e) {
      // A revert onto the changeset itself cannot conflict, and its rebase takes resolutions.
      return Workspaces.createRebases(invocation, workspace)
          .rebaseDraft(createRevert(invocation, reverted), new Revision.Id(e.getOnto()), true);
    }
    return workspace.update(UpdateRequest.of(new Revision.Id(draft), keepsConflicts));
  }

  private ChangesetId createRevert(Invocation invocation, Revision onto) {
    return StoredDraftKeys.skipAbandonedKeys(
        invocation.getCaller().withDraftKey(DRAFT_KEY),
        caller ->
            invocation
                .getQueries()
                .revertChangeset(
                    caller,
                    reverted.resolveId(invocation.getRepository()),
                    onto,
                    Workspaces.findAuthor(invocation, author).orElse(null)));
  }
}
