package dev.piton.store.land;

import dev.piton.api.Caller;
import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftUpdate;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.store.storage.ChangeRules;
import dev.piton.store.storage.ChangeTable;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A change has one target: the branch of its latest draft, or main. These rules keep a publication
 * from changing it, except at its proposer's request. Thread-safe.
 */
final class TargetRules {
  private final ObjectTable objects;
  private final ChangeTable changes;
  private final ChangeRules rules;

  TargetRules(Storage storage) {
    objects = storage.getObjects();
    changes = new ChangeTable(storage);
    rules = new ChangeRules(storage);
  }

  /** Returns whether {@code publish} moves a change, whose earlier drafts then cannot land. */
  boolean changesTarget(DraftUpdate.Publish publish) {
    return listRewrites(publish).stream()
        .anyMatch(each -> !hasTarget(changes.readRecord(each.source()), each.draft()));
  }

  /**
   * Throws FORBIDDEN for a move of another subject's change, and INVALID_REQUEST for one to main.
   */
  void checkPublication(Caller caller, DraftUpdate.Publish publish) {
    List<DraftUpdate.Replacement> rewrites = listRewrites(publish);
    for (DraftUpdate.Replacement each : rewrites) {
      String sourceBranch = findBranch(each.source());
      if (sourceBranch != null && findBranch(each.draft()) == null) {
        throw PitonException.invalidRequest(
            "draft=%s is for %s, so no draft for main can replace it; piton cherry-pick copies it"
                .formatted(each.source(), RefName.describeTarget(sourceBranch)));
      }
      ChangeRecord record = changes.readRecord(each.source());
      if (!hasTarget(record, each.draft())
          && !caller.scope().isAdmin()
          && !caller.subject().equals(record.proposer())) {
        throw new PitonException(
            ErrorCode.FORBIDDEN,
            "the change of draft=%s is for %s, and only subject=%s can move it; piton cherry-pick copies it"
                .formatted(
                    each.source(),
                    RefName.describeTarget(findBranch(record.getLatest().draft())),
                    PitonException.quoteValue(record.proposer())));
      }
    }
    if (!rewrites.isEmpty()) {
      DraftUpdate.Replacement top = rewrites.getLast();
      if (findBranch(top.draft()) == null) {
        RefService.checkSameSide(top.source(), readBase(top.source()), readBase(top.draft()));
      }
    }
  }

  private static List<DraftUpdate.Replacement> listRewrites(DraftUpdate.Publish publish) {
    return publish.replacements().stream().filter(each -> !each.startsChange()).toList();
  }

  private boolean hasTarget(ChangeRecord record, ChangesetId draft) {
    return Objects.equals(findBranch(record.getLatest().draft()), findBranch(draft));
  }

  private @Nullable String findBranch(ChangesetId draft) {
    return objects.readChangeset(draft).findBranch();
  }

  private Changeset readBase(ChangesetId draft) {
    return objects.readChangeset(rules.readBase(draft));
  }
}
