package dev.piton.store.land;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.Lineage;
import dev.piton.api.RefName;
import dev.piton.api.StoredDraftKeys;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.store.storage.ChangeTable;
import dev.piton.store.storage.DraftIndex;
import dev.piton.store.storage.ObjectTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps a land from undoing a decision about one of its changes: an amendment, a move to another
 * target, a squash or an earlier land. The conflict rule misses these, since none need touch the
 * draft's paths. {@link ChangeLocks} keeps them true until the land ends. Not thread-safe.
 */
final class StackRules {
  private final ObjectTable objects;
  private final DraftIndex index;
  private final ChangeTable changes;
  private final LandTarget target;
  private final DraftStack stack;

  /** The stack's listed drafts, by change. */
  private final Map<ChangesetId, ChangesetId> drafts = new HashMap<>();

  private final Set<ChangesetId> checkedSquashes = new HashSet<>();

  StackRules(LandTarget target, DraftStack stack) {
    this.target = target;
    this.stack = stack;
    objects = target.storage().getObjects();
    index = target.storage().getDrafts();
    changes = new ChangeTable(target.storage());
  }

  /** Throws INVALID_REQUEST or FORBIDDEN unless {@code caller} can land every draft. */
  void checkLandable(Caller caller, boolean isSquash) {
    List<DraftIndex.Row> rows =
        stack.drafts().stream()
            .filter(header -> !StoredDraftKeys.isLandOnly(header.changeset()))
            .map(header -> index.readRow(header.id()))
            .toList();
    rows.forEach(row -> drafts.put(row.change(), row.id()));
    for (DraftIndex.Row row : rows) {
      checkMayMove(caller, row.id());
      // A first draft that is open is the only one of its change.
      if (row.state() != DraftState.OPEN || !row.id().equals(row.change())) {
        ChangeRecord record = changes.readRecord(row.id());
        if (row.state() != DraftState.OPEN) {
          checkNotReplaced(record, row);
        }
        record.listLandings().forEach(landing -> checkEarlierLand(row.id(), landing, isSquash));
      }
    }
  }

  /** The land of a draft for main on a branch closes it for main, as a move does. */
  private void checkMayMove(Caller caller, ChangesetId draft) {
    if (target.branch() == null
        || caller.scope().isAdmin()
        || !stack.base().changeset().isOnMain()
        || objects.readChangeset(draft).findBranch() != null) {
      return;
    }
    String proposer = index.readProposer(draft, objects);
    if (!caller.subject().equals(proposer)) {
      throw new PitonException(
          ErrorCode.FORBIDDEN,
          "draft=%s is for main, and only subject=%s can land it on a branch; piton cherry-pick copies it"
              .formatted(draft, PitonException.quoteValue(proposer)));
    }
  }

  private void checkNotReplaced(ChangeRecord record, DraftIndex.Row row) {
    ChangesetId draft = row.id();
    ChangesetId latest = record.getLatest().draft();
    if (record.isAmendedSince(draft, objects::readChangeset)) {
      throw PitonException.invalidRequest(
          "draft=%s was amended; land draft=%s, or rebase the stack onto it"
              .formatted(draft, latest));
    }
    // A second land on main is a conflict, or fails in checkEarlierLand.
    ChangesetId landedAs = row.landedAs();
    if (landedAs != null
        && (target.branch() != null || objects.readChangeset(landedAs).isOnBranch())) {
      throw PitonException.invalidRequest(
          "draft=%s has already landed as changeset=%s; piton cherry-pick copies that"
              .formatted(draft, landedAs));
    }
    String branch = objects.readChangeset(latest).findBranch();
    if (!Objects.equals(branch, objects.readChangeset(draft).findBranch())) {
      throw PitonException.invalidRequest(
          "draft=%s was moved to %s as draft=%s; piton cherry-pick copies it"
              .formatted(draft, RefName.describeTarget(branch), latest));
    }
  }

  private void checkEarlierLand(ChangesetId draft, DraftStatus.Landing landing, boolean isSquash) {
    Description landed = objects.readChangeset(landing.changeset()).description();
    if (target.contains(landing.changeset()) && landing.position() > stack.getBasePosition()) {
      throw PitonException.invalidRequest(
          "the change of draft=%s has already landed%s changeset=%s; rebase the stack first"
              .formatted(
                  draft,
                  Lineage.isSquash(landed) ? ", squashed into" : " as",
                  landing.changeset()));
    }
    if (!Lineage.isSquash(landed) || landing.draft().equals(landed.draft())) {
      return;
    }
    if (!isSquash) {
      throw PitonException.invalidRequest(
          "the change of draft=%s landed only within the squash changeset=%s, which may have omitted some of its content; squash the stack again"
              .formatted(draft, landing.changeset()));
    }
    if (checkedSquashes.add(landing.changeset())) {
      checkHasCorrections(landing.changeset(), requireNonNull(landed.draft()));
    }
  }

  /** A draft of an earlier squash lands only with each one above it that rewrote its files. */
  private void checkHasCorrections(ChangesetId squash, ChangesetId top) {
    Map<RepositoryPath, ChangesetId> absentWriters = new HashMap<>();
    for (Header header : DraftStack.readStack(objects::readChangeset, top).drafts().reversed()) {
      ChangesetId draft = drafts.get(index.readRow(header.id()).change());
      if (draft == null) {
        visitPaths(header.id(), path -> absentWriters.put(path, header.id()));
        continue;
      }
      Consumer<RepositoryPath> check =
          path -> {
            ChangesetId writer = absentWriters.get(path);
            if (writer != null) {
              throw PitonException.invalidRequest(
                  "draft=%s has content at path=%s that draft=%s kept out of the squash changeset=%s; rebase that draft, and this stack onto the result"
                      .formatted(
                          draft, PitonException.quoteValue(path.toString()), writer, squash));
            }
          };
      visitPaths(draft, check);
      // A rebase may have followed a rename, and an amendment may have removed the file.
      if (!changes.readRecord(draft).isAmendedSince(header.id(), objects::readChangeset)) {
        visitPaths(header.id(), check);
      }
    }
  }

  private void visitPaths(ChangesetId draft, Consumer<RepositoryPath> visitor) {
    objects
        .readChangeset(draft)
        .files()
        .iterateFiles(objects::readObject)
        .forEachRemaining(file -> visitor.accept(file.path()));
  }
}
