package dev.piton.remote.push;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import dev.piton.api.Revision;
import dev.piton.api.StoredDraftKeys;
import dev.piton.merge.LandedHistory;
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
    checkNotLanded();
    ConvertedCommit lowest = commits.getFirst();
    if (commits.size() == 1 && lowest.changeId() == null && !hasEarlierDraft()) {
      return List.of(
          repository.createDraft(
              caller.withDraftKey(getCommitKey(lowest)), toChange(lowest, base)));
    }
    return listDrafts(commits);
  }

  private List<ChangesetId> listDrafts(List<ConvertedCommit> listedCommits) {
    while (true) {
      StagedStack stack = new StagedStack();
      listedCommits.forEach(stack::addCommit);
      if (stack.tryPublish()) {
        return stack.drafts;
      }
      loadDrafts();
    }
  }

  /**
   * Returns the top of a stack that can land. Only the commits up to the last one that was pushed
   * for review are listed, so a refused land proposes no other.
   */
  ChangesetId stageLand() {
    int listedCount = commits.size();
    while (listedCount > 0 && !hasEarlierDraft(commits.get(listedCount - 1))) {
      listedCount--;
    }
    if (listedCount > 0) {
      checkNotLanded();
    }
    ChangesetId top =
        listedCount == 0 ? base : listDrafts(commits.subList(0, listedCount)).getLast();
    for (ConvertedCommit commit : commits.subList(listedCount, commits.size())) {
      top = stageDraft(StoredDraftKeys.LAND_ONLY_PREFIX + commit.id(), toChange(commit, top));
      if (!StoredDraftKeys.isLandOnly(repository.readChangeset(top))) {
        throw PitonException.unavailable(
            "a land of several commits needs a leader of release 0.8.0 or later; until then, push one commit at a time, or push to refs/for/ first");
      }
    }
    return top;
  }

  /**
   * A commit that landed without a draft has no key, and a draft of it would be a new change, which
   * a queue lands again after a revert. A land is whole, so the lowest such commit tells.
   */
  private void checkNotLanded() {
    ChangesetId parent = base;
    for (ConvertedCommit commit : commits) {
      ChangesetId earlier =
          earlierDrafts.getOrDefault(getCommitKey(commit), earlierDrafts.get(getFirstKey(commit)));
      if (earlier != null) {
        parent = earlier;
        continue;
      }
      ChangesetId landedParent =
          repository.readChangeset(parent).isDraft()
              ? readRecord(repository, parent).getStatus(parent).findLandedAs()
              : parent;
      ChangesetId landed =
          landedParent == null
              ? null
              : LandedHistory.findLand(
                  repository,
                  commit.toChange(landedParent),
                  Revision.ofTip(branch).resolveId(repository));
      if (landed != null) {
        throw PitonException.invalidRequest(
            "commit %s has already landed as changeset=%s; run git pull --rebase"
                .formatted(commit.id(), landed));
      }
      return;
    }
  }

  private boolean hasEarlierDraft(ConvertedCommit commit) {
    return earlierDrafts.containsKey(getCommitKey(commit))
        || earlierDrafts.containsKey(getFirstKey(commit));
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
        drafts.add(checkCurrent(repository, earlier));
      } else if (first == null) {
        drafts.add(stageDraft(getFirstKey(commit), change));
        replacements.add(DraftUpdate.Replacement.ofNewChange(drafts.getLast()));
      } else {
        ChangeRecord record = readRecord(repository, first);
        Lineage lineage =
            Lineage.ofRewrite(repository, Lineage.Kind.AMENDMENT, record.getLatest().draft());
        ChangesetId staged = stageDraft(getCommitKey(commit), change.withLineage(lineage));
        if (hasSameContent(first, staged)) {
          drafts.add(checkCurrent(repository, first));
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

  private ChangesetId getOpenDraft(ConvertedCommit commit, ChangeRecord record) {
    ChangesetId open = record.findOpenDraft();
    if (open == null || !Objects.equals(branch, repository.readChangeset(open).findBranch())) {
      throw PitonException.invalidRequest(
          ("commit %s has the Change-Id of change=%s, which has landed or was withdrawn or moved; run git"
                  + " pull --rebase, or give the commit another Change-Id")
              .formatted(commit.id(), record.id()));
    }
    return open;
  }

  /** A repeated push undoes no decision that was made since. A rebase is no such decision. */
  static ChangesetId checkCurrent(Repository repository, ChangesetId draft) {
    ChangeRecord record = readRecord(repository, draft);
    ChangeRecord.Member member = record.getMember(draft);
    boolean isAbandoned = member.state() == DraftState.ABANDONED;
    if (isAbandoned
        || member.version() != record.getLatest().version()
        || !Objects.equals(
            repository.readChangeset(draft).findBranch(),
            repository.readChangeset(record.getLatest().draft()).findBranch())) {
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

  private static ChangeRecord readRecord(Repository repository, ChangesetId draft) {
    ChangeRecord record = ChangeRecord.readRecords(repository, List.of(draft)).get(draft);
    if (record == null) {
      throw PitonException.notFound("draft=" + draft + " does not exist");
    }
    return record;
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
