package dev.piton.remote.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.AbandonedDraftException;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.KeyLookups;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.StoredDraftKeys;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.PitonException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The drafts of one subject's pushed commits. Draft keys are its only state: the first draft of a
 * Change-Id has the key of that, and any other the key of its commit. So a repeated or interrupted
 * push finds its drafts on every node. Not thread-safe.
 */
final class PushedDrafts {
  private final Repository repository;
  private final Caller caller;
  private final ChangesetId base;
  private final List<ConvertedCommit> commits;
  private final @Nullable String branch;

  /** The drafts that earlier pushes listed, by key. */
  private final Map<String, ChangesetId> earlierDrafts = new HashMap<>();

  PushedDrafts(
      Repository repository,
      Caller caller,
      ChangesetId base,
      List<ConvertedCommit> commits,
      @Nullable String branch) {
    this.branch = branch;
    this.repository = repository;
    this.caller = caller;
    this.base = base;
    this.commits = commits;
    for (ConvertedCommit commit : commits) {
      if (!loadDraft(getCommitKey(commit)) && commit.changeId() != null) {
        loadDraft(getFirstKey(commit));
      }
    }
  }

  boolean hasEarlierDraft() {
    return !earlierDrafts.isEmpty();
  }

  /** Lists or finds one draft for each commit, lowest first. */
  List<ChangesetId> listDrafts() {
    checkStack();
    List<ChangesetId> drafts = new ArrayList<>();
    for (ConvertedCommit commit : commits) {
      ChangesetId earlier = earlierDrafts.get(getCommitKey(commit));
      drafts.add(
          earlier != null
              ? earlier
              : listDraft(commit, drafts.isEmpty() ? base : drafts.getLast()));
      RequestContext.getCurrent().restartDeadline();
    }
    return drafts;
  }

  /**
   * Lists drafts that exist only for the land of this stack. A refused land abandons them, so each
   * key skips the abandoned drafts of earlier attempts.
   */
  List<ChangesetId> listLandDrafts() {
    checkStack();
    List<ChangesetId> drafts = new ArrayList<>();
    for (int attempt = 0; drafts.size() < commits.size(); ) {
      ChangesetId parent = drafts.isEmpty() ? base : drafts.getLast();
      String key = createKey("land " + commits.getLast().id() + " " + parent + " " + attempt);
      try {
        drafts.add(
            repository.createDraft(
                caller.withDraftKey(key),
                commits.get(drafts.size()).toChange(parent).withBranch(branch)));
        attempt = 0;
      } catch (AbandonedDraftException _) {
        attempt++;
      }
      RequestContext.getCurrent().restartDeadline();
    }
    return drafts;
  }

  /**
   * Throws what listing would throw halfway. It stages the stack, which nobody sees, so that the
   * stores apply all their rules to each commit.
   */
  private void checkStack() {
    ChangesetId parent = base;
    for (ConvertedCommit commit : commits) {
      ChangesetId draft = earlierDrafts.get(getCommitKey(commit));
      if (draft != null) {
        checkCurrent(draft);
      } else if (commits.size() > 1) {
        draft =
            repository
                .getDrafts()
                .stageDraft(caller.ensureDraftKey(), commit.toChange(parent).withBranch(branch));
        ChangesetId first = earlierDrafts.get(getFirstKey(commit));
        if (first != null && hasSameContent(first, draft)) {
          draft = checkCurrent(first);
        } else if (first != null) {
          getOpenDraft(commit, readRecord(first));
        }
      }
      parent = draft != null ? draft : parent;
      RequestContext.getCurrent().restartDeadline();
    }
  }

  private ChangesetId listDraft(ConvertedCommit commit, ChangesetId parent) {
    Change change = commit.toChange(parent).withBranch(branch);
    ChangesetId first = earlierDrafts.get(getFirstKey(commit));
    if (first == null) {
      first = repository.createDraft(caller.withDraftKey(getFirstKey(commit)), change);
      if (commit.changeId() == null) {
        return first;
      }
    }
    // Another commit may have taken the key of the Change-Id, also since the lookup.
    Caller keyed = caller.withDraftKey(getCommitKey(commit));
    while (true) {
      RequestContext.getCurrent().checkDeadline();
      ChangeRecord record = readRecord(first);
      Lineage lineage =
          Lineage.ofRewrite(repository, Lineage.Kind.AMENDMENT, record.getLatest().draft());
      ChangesetId staged = repository.getDrafts().stageDraft(keyed, change.withLineage(lineage));
      if (hasSameContent(first, staged)) {
        return checkCurrent(first);
      }
      // A concurrent push of this commit has listed it.
      if (!repository.getDrafts().readStatuses(List.of(staged)).isEmpty()) {
        return staged;
      }
      DraftUpdate.Publish publish =
          new DraftUpdate.Publish(
              List.of(new DraftUpdate.Replacement(getOpenDraft(commit, record), staged)),
              List.of(),
              List.of(record.toExpectation()));
      if (repository.getDrafts().tryPublishDrafts(caller, publish)) {
        return staged;
      }
    }
  }

  private static ChangesetId getOpenDraft(ConvertedCommit commit, ChangeRecord record) {
    ChangesetId open = record.findOpenDraft();
    if (open == null) {
      throw PitonException.invalidRequest(
          ("commit %s has the Change-Id of change=%s, which has landed or was withdrawn; run git"
                  + " pull --rebase, or give the commit another Change-Id")
              .formatted(commit.id(), record.id()));
    }
    return open;
  }

  /** A repeated push undoes no decision that was made since. A rebase is no such decision. */
  private ChangesetId checkCurrent(ChangesetId draft) {
    ChangeRecord record = readRecord(draft);
    ChangeRecord.Member member = record.getMember(draft);
    boolean isAbandoned = member.state() == DraftState.ABANDONED;
    if (isAbandoned || member.version() != record.getLatest().version()) {
      throw PitonException.invalidRequest(
          "draft=%s of a pushed commit was %s; to propose it again, change the commit's message"
              .formatted(
                  draft, isAbandoned ? "abandoned" : "replaced by " + record.getLatest().draft()));
    }
    return draft;
  }

  private boolean hasSameContent(ChangesetId id, ChangesetId otherId) {
    Changeset draft = repository.readChangeset(id);
    Changeset other = repository.readChangeset(otherId);
    return Objects.equals(draft.parent(), other.parent())
        && draft.root().equals(other.root())
        && draft.description().author().equals(other.description().author())
        && draft.description().message().equals(other.description().message());
  }

  private ChangeRecord readRecord(ChangesetId draft) {
    return requireNonNull(ChangeRecord.readRecords(repository, List.of(draft)).get(draft));
  }

  private boolean loadDraft(String key) {
    KeyLookups.FIND_DRAFT.call(repository, caller, key).ifPresent(id -> earlierDrafts.put(key, id));
    RequestContext.getCurrent().restartDeadline();
    return earlierDrafts.containsKey(key);
  }

  private String getCommitKey(ConvertedCommit commit) {
    return createKey("commit " + commit.id());
  }

  /** Returns the key of the first draft of the commit's change. */
  private String getFirstKey(ConvertedCommit commit) {
    String changeId = commit.changeId();
    return changeId == null ? getCommitKey(commit) : createKey("change " + changeId);
  }

  /** A backport keeps its Change-Id, and is another change. */
  private String createKey(String name) {
    String scopedName = branch == null ? name : "branch " + branch + " " + name;
    return StoredDraftKeys.EXACT_PREFIX + "git-push:" + Digest.compute(scopedName.getBytes(UTF_8));
  }
}
