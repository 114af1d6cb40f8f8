package dev.piton.remote;

import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.api.MainRequest;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.GitCommitId;
import dev.piton.model.MemoryLimitException;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.Utf8;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTag;
import dev.piton.model.git.GitType;
import dev.piton.remote.pack.CommitNode;
import dev.piton.remote.pack.GitObjects;
import dev.piton.remote.pack.TreeRef;
import dev.piton.remote.wire.FetchRequest;
import dev.piton.remote.wire.ObjectFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The real commits, at the plain URL or with a hint. */
final class RepositoryNamespace implements Namespace {
  private static final Pattern DRAFT_REF = Pattern.compile("refs/drafts/([0-9a-f]{64})");
  private static final int WANT_HEAP_BYTES = 300;

  /** Another node may have listed the tags, and a fetch of this size can afford to do so again. */
  private static final int MIN_LISTING_COMMIT_COUNT = 100;

  private final GitObjects objects;
  private final Repository repository;
  private final GitIndex index;
  private final @Nullable PathSelection hint;
  private final TreeRequests treeRequests;
  private final ListedRefs listedRefs;

  RepositoryNamespace(
      GitObjects objects,
      @Nullable PathSelection hint,
      TreeRequests treeRequests,
      ListedRefs listedRefs) {
    this.listedRefs = listedRefs;
    this.objects = objects;
    this.repository = objects.getRepository();
    this.index = objects.getIndex();
    this.hint = hint;
    this.treeRequests = treeRequests;
  }

  /**
   * One read of main also dates the other refs. A draft is listed only for a prefix that names it
   * whole.
   */
  @Override
  public List<Ref> listRefs(List<String> prefixes) {
    List<Ref> refs = new ArrayList<>();
    boolean listsMain = Namespace.isListed(HEAD, prefixes) || Namespace.isListed(MAIN, prefixes);
    if (listsMain || !ListedRefs.selectKinds(prefixes).isEmpty()) {
      RequestContext context = RequestContext.getCurrent();
      MainRequest request = MainRequest.ofGitListing(hint == null ? List.of() : hint.toPaths());
      TipBundle main = context.computeWithMemory(() -> repository.readMain(request));
      Future<List<dev.piton.api.Ref>> namedRefs = listedRefs.startRead(prefixes, main.refVersion());
      if (listsMain) {
        GitId id =
            main.tip().sequence() == 0
                ? null
                : context.computeWithMemory(() -> readCommitId(main.tip()));
        refs.addAll(Namespace.listMainRefs(id, prefixes));
      }
      refs.addAll(context.computeWithMemory(() -> listedRefs.finishRead(namedRefs, prefixes)));
    }
    refs.sort(Comparator.comparing(Ref::name, Utf8.ORDER));
    for (String prefix : prefixes.stream().distinct().toList()) {
      Matcher draft = DRAFT_REF.matcher(prefix);
      GitId id = draft.matches() ? findDraft(ChangesetId.parse(draft.group(1))) : null;
      if (id != null) {
        refs.add(new Ref(prefix, id));
      }
    }
    return refs;
  }

  /** The fetch of a hint follows, so its id lists share the round trip of the commit's id. */
  private GitId readCommitId(Tip tip) {
    if (hint == null) {
      return index.readCommit(tip.changeset()).id();
    }
    Future<GitObject> commit =
        CompletableFuture.supplyAsync(
            () -> index.readCommit(tip.changeset()), Thread::startVirtualThread);
    objects.prefetchPaths(tip.root(), hint, true);
    return RequestContext.getCurrent().getDeadline().awaitResult(commit, "a Git id").id();
  }

  private @Nullable GitId findDraft(ChangesetId draft) {
    try {
      return repository.readChangeset(draft).isDraft() ? index.readCommit(draft).id() : null;
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return null;
    }
  }

  @Override
  public Wants resolveWants(FetchRequest request) {
    List<GitId> ids = request.getWants();
    RequestContext.getCurrent().addParsedBytes((long) WANT_HEAP_BYTES * ids.size());
    List<CommitNode> commits = new ArrayList<>();
    List<GitObject> others = new ArrayList<>();
    for (GitObject found : peelTags(index.findAllObjects(ids, GitIndex.Absence.NO_OBJECT))) {
      GitObject object = found instanceof GitObject.Missing ? awaitImported(found.id()) : found;
      if (object instanceof GitObject.Commit commit) {
        RequestContext.getCurrent().addParsedBytes(commit.getHeldBytes());
        commits.add(CommitNode.of(commit));
      } else {
        others.add(object);
      }
    }
    ObjectFilter filter = request.getFilter();
    if (hint != null && commits.isEmpty() && filter.blobLimitBytes() == 0) {
      widenTreeWant(request, others);
    }
    return new Wants(commits, others, filter, filter.equals(ObjectFilter.NONE) ? null : hint);
  }

  /** Adds the commit of each annotated tag. */
  private List<GitObject> peelTags(List<GitObject> wants) {
    Set<GitId> commits = new LinkedHashSet<>();
    for (GitObject want : wants) {
      if (want instanceof GitObject.Inline tag && tag.type() == GitType.TAG) {
        commits.add(GitTag.parse(tag.content()).commit());
      }
    }
    wants.forEach(want -> commits.remove(want.id()));
    return Stream.concat(
            wants.stream(),
            index.findAllObjects(List.copyOf(commits), GitIndex.Absence.NO_OBJECT).stream())
        .toList();
  }

  @Override
  public List<GitObject> findTags(List<CommitNode> commits) {
    try {
      if (commits.size() >= MIN_LISTING_COMMIT_COUNT) {
        listedRefs.listAllRefs();
      }
      return index.findAllObjects(listedRefs.findTags(commits), GitIndex.Absence.UNCERTAIN).stream()
          .filter(GitObject.Inline.class::isInstance)
          .toList();
    } catch (PitonException e) {
      if (!e.getCode().isTransient() || e instanceof MemoryLimitException) {
        throw e;
      }
      // A fetch asks for the missing tags afterwards.
      RequestContext.getCurrent().restartDeadline();
      return List.of();
    }
  }

  /** An id without content is unknown, unless a changeset was imported from it. */
  private GitObject awaitImported(GitId id) {
    try {
      repository.resolveGitCommit(new GitCommitId(id.toString()));
    } catch (PitonException e) {
      throw e.getCode() == ErrorCode.NOT_FOUND
          ? PitonException.notFound("upload-pack: not our ref " + id)
          : e;
    }
    return objects.readReferencedObjects(List.of(id)).getFirst();
  }

  /** A client that expands its sparse index asks for thousands of trees, one at a time. */
  private void widenTreeWant(FetchRequest request, List<GitObject> wants) {
    if (wants.size() != 1 || !(wants.getFirst() instanceof GitObject.Directory tree)) {
      return;
    }
    TreeRef root =
        findCommits(List.copyOf(request.getShallows())).stream()
            .max(Comparator.comparingLong(CommitNode::getMainSequence))
            .map(CommitNode::tree)
            .orElse(null);
    if (root != null && root.source() != null && treeRequests.recordRequest(root.id(), tree.id())) {
      wants.add(new GitObject.Directory(root.id(), root.source()));
    }
  }

  /** Needs no upstream if this node has served one of them, as it usually has. */
  @Override
  public List<CommitNode> findHaves(List<GitId> haves, boolean findsAll) {
    List<CommitNode> cached =
        parseCommits(haves.stream().map(index::peekObject).filter(Objects::nonNull).toList());
    if (!findsAll && cached.stream().anyMatch(have -> have.commit().isOnMain())) {
      return cached;
    }
    try {
      List<GitId> newest = haves.subList(0, Math.min(haves.size(), GitIndex.MAX_BATCH_COUNT));
      return newest.isEmpty()
          ? List.of()
          : parseCommits(index.findAllObjects(newest, GitIndex.Absence.UNCERTAIN));
    } catch (PitonException e) {
      if (!e.getCode().isTransient()) {
        throw e;
      }
      // The pack is only larger without them.
      RequestContext.getCurrent().restartDeadline();
      return cached;
    }
  }

  @Override
  public List<CommitNode> findCommits(List<GitId> ids) {
    // A shallow commit that is taken for one off main would be no boundary of main.
    RepositoryBases bases = new RepositoryBases(repository, index, null);
    return parseCommits(
        index.findAllObjects(ids, GitIndex.Absence.NO_COMMIT).stream()
            .map(object ->
                object instanceof GitObject.Commit commit ? bases.preferMain(commit) : object)
            .toList());
  }

  private static List<CommitNode> parseCommits(List<GitObject> objects) {
    return objects.stream()
        .filter(GitObject.Commit.class::isInstance)
        .map(object -> CommitNode.of((GitObject.Commit) object))
        .toList();
  }
}
