package dev.piton.remote.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.AbandonedDraftException;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftService;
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
    loadDrafts();
  }

  boolean hasEarlierDraft() {
    return !earlierDrafts.isEmpty();
  }

  /**
   * Lists or finds one draft for each commit, lowest first. The stack is staged, which nobody sees,
   * and then listed by one entry.
   */
  List<ChangesetId> listDrafts() {
    ConvertedCommit lowest = commits.getFirst();
    if (commits.size() == 1 && lowest.changeId() == null && !hasEarlierDraft()) {
      return List.of(
          repository.createDraft(
              caller.withDraftKey(getCommitKey(lowest)), toChange(lowest, base)));
    }
    while (true) {
      StagedStack stack = new StagedStack();
      commits.forEach(stack::addCommit);
      if (stack.tryPublish()) {
        return stack.drafts;
      }
      loadDrafts();
    }
  }

  /**
   * Lists drafts that exist only for the land of this stack. A refused land abandons them, so each
   * key skips the abandoned drafts of earlier attempts.
   */
  List<ChangesetId> listLandDrafts() {
    while (true) {
      StagedStack stack = new StagedStack();
      for (int attempt = 0; stack.drafts.size() < commits.size(); ) {
        String key =
            createKey("land " + commits.getLast().id() + " " + stack.getTop() + " " + attempt);
        try {
          ChangesetId draft =
              stageDraft(key, toChange(commits.get(stack.drafts.size()), stack.getTop()));
          stack.drafts.add(draft);
          attempt = 0;
        } catch (AbandonedDraftException _) {
          attempt++;
        }
      }
      // Staging returns the listed draft of a key, and a publication skips that.
      DraftUpdate.Publish publish =
          new DraftUpdate.Publish(
              stack.drafts.stream().map(DraftUpdate.Replacement::ofNewChange).toList());
      if (repository.getDrafts().tryPublishDrafts(caller, publish)) {
        return stack.drafts;
      }
    }
  }

  /** The drafts of one attempt, and the update that lists the new ones. */
  private final class StagedStack {
    final List<ChangesetId> drafts = new ArrayList<>();
    final List<DraftUpdate.Replacement> replacements = new ArrayList<>();
    final List<DraftUpdate.Expectation> expectations = new ArrayList<>();

    ChangesetId getTop() {
      return drafts.isEmpty() ? base : drafts.getLast();
    }

    void addCommit(ConvertedCommit commit) {
      ChangesetId earlier = earlierDrafts.get(getCommitKey(commit));
      ChangesetId first = earlierDrafts.get(getFirstKey(commit));
      Change change = toChange(commit, getTop());
      if (earlier != null) {
        drafts.add(checkCurrent(earlier));
      } else if (first == null) {
        drafts.add(stageDraft(getFirstKey(commit), change));
        replacements.add(DraftUpdate.Replacement.ofNewChange(drafts.getLast()));
      } else {
        ChangeRecord record = readRecord(first);
        Lineage lineage =
            Lineage.ofRewrite(repository, Lineage.Kind.AMENDMENT, record.getLatest().draft());
        ChangesetId staged = stageDraft(getCommitKey(commit), change.withLineage(lineage));
        if (hasSameContent(first, staged)) {
          drafts.add(checkCurrent(first));
        } else {
          drafts.add(staged);
          replacements.add(new DraftUpdate.Replacement(getOpenDraft(commit, record), staged));
          expectations.add(record.toExpectation());
        }
      }
    }

    /** Returns false if a concurrent push has taken a key, perhaps for another commit. */
    boolean tryPublish() {
      DraftService service = repository.getDrafts();
      return replacements.isEmpty()
          || (service
                  .readStatuses(replacements.stream().map(DraftUpdate.Replacement::draft).toList())
                  .isEmpty()
              && service.tryPublishDrafts(
                  caller, new DraftUpdate.Publish(replacements, List.of(), expectations)));
    }
  }

  private Change toChange(ConvertedCommit commit, ChangesetId parent) {
    return commit.toChange(parent).withBranch(branch);
  }

  private ChangesetId stageDraft(String key, Change change) {
    RequestContext.getCurrent().checkDeadline();
    ChangesetId draft = repository.getDrafts().stageDraft(caller.withDraftKey(key), change);
    RequestContext.getCurrent().restartDeadline();
    return draft;
  }

  private void loadDrafts() {
    for (ConvertedCommit commit : commits) {
      if (!loadDraft(getCommitKey(commit)) && commit.changeId() != null) {
        loadDraft(getFirstKey(commit));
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
