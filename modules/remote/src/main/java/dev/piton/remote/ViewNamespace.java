package dev.piton.remote;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import dev.piton.api.Blobs;
import dev.piton.api.GitObject;
import dev.piton.api.MainRequest;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.model.git.ChangesetTrailer;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitMapping;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import dev.piton.remote.pack.CommitNode;
import dev.piton.remote.pack.GitObjects;
import dev.piton.remote.pack.TreeRef;
import dev.piton.remote.push.PushBase;
import dev.piton.remote.push.PushedStack;
import dev.piton.remote.wire.FetchRequest;
import dev.piton.remote.wire.ObjectFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One parentless commit with only some paths of a changeset. Every node builds the same commit, but
 * no store knows its id, so a node remembers the changesets of those that it has listed.
 */
final class ViewNamespace implements Namespace, PushedStack.BaseFinder {
  private final GitObjects objects;
  private final Repository repository;
  private final RemoteUrl.View url;
  private final Cache<GitId, ChangesetId> listedViews;

  ViewNamespace(GitObjects objects, RemoteUrl.View url, Cache<GitId, ChangesetId> listedViews) {
    this.objects = objects;
    this.repository = objects.getRepository();
    this.url = url;
    this.listedViews = listedViews;
  }

  @Override
  public List<Ref> listRefs(List<String> prefixes) {
    return Namespace.isListed(HEAD, prefixes) || Namespace.isListed(MAIN, prefixes)
        ? Namespace.listMainRefs(
            RequestContext.getCurrent().computeWithMemory(this::buildCurrentView).getId(), prefixes)
        : List.of();
  }

  /** A view is small, so it ignores a filter. */
  @Override
  public Wants resolveWants(FetchRequest request) {
    List<CommitNode> commits = new ArrayList<>();
    for (GitId id : request.getWants()) {
      CommitNode view = findListedView(id);
      view = view != null ? view : buildCurrentView();
      if (!view.getId().equals(id)) {
        throw PitonException.notFound(
            ("commit %s is not a view that this node has listed; name the changeset in the URL as"
                    + " PATHS@REV, or fetch a real commit from /git/paths/PATHS.git")
                .formatted(id));
      }
      commits.add(view);
    }
    return new Wants(commits, List.of(), ObjectFilter.NONE, null);
  }

  @Override
  public List<CommitNode> findHaves(List<GitId> haves, boolean findsAll) {
    return haves.stream().map(this::findListedView).filter(Objects::nonNull).limit(1).toList();
  }

  /** A view has no parent, so it is never shallow. */
  @Override
  public List<CommitNode> findCommits(List<GitId> ids) {
    return List.of();
  }

  /** A view that this node has not listed is in the pack, and its trailer names the changeset. */
  @Override
  public @Nullable PushBase findBase(List<GitId> ids, List<PushedStack.Commit> commits) {
    GitId id = ids.getLast();
    ChangesetId changeset =
        commits.size() < ids.size()
            ? listedViews.getIfPresent(id)
            : RepositoryBases.findTrailer(commits.getLast());
    CommitNode view =
        changeset == null
            ? null
            : RequestContext.getCurrent().computeWithMemory(() -> buildView(changeset));
    return changeset != null && view != null && view.getId().equals(id)
        ? new PushBase(id, changeset, view.tree(), url.paths())
        : null;
  }

  private CommitNode buildCurrentView() {
    ChangesetId changeset =
        url.revision().resolveId(repository, MainRequest.ofGitListing(url.paths()));
    if (changeset.equals(Changeset.GENESIS_ID)) {
      throw PitonException.notFound("main is empty, so it has no view");
    }
    if (!repository.readChangeset(changeset).isOnMain()) {
      // Derives its id lists now. For those of main, a store waits by itself.
      objects.getIndex().readCommit(changeset);
    }
    CommitNode view = buildView(changeset);
    TreeId root = repository.readChangeset(changeset).root();
    for (RepositoryPath path : url.paths()) {
      if (repository.findValue(root, path) == null) {
        throw PitonException.notFound(
            "path=%s does not exist in changeset %s"
                .formatted(PitonException.quoteValue(path.toString()), changeset));
      }
    }
    listedViews.put(view.getId(), changeset);
    return view;
  }

  /** Returns null also for a view of other paths. */
  private @Nullable CommitNode findListedView(GitId id) {
    ChangesetId changeset = listedViews.getIfPresent(id);
    CommitNode view =
        changeset == null
                || repository
                    .getPolicy()
                    .redactions()
                    .isRedacted(repository.readChangeset(changeset).description().message())
            ? null
            : buildView(changeset);
    return view != null && view.getId().equals(id) ? view : null;
  }

  private CommitNode buildView(ChangesetId id) {
    Changeset changeset = repository.readChangeset(id);
    PathSelection paths = PathSelection.of(url.paths());
    objects.prefetchPaths(changeset.root(), paths, false);
    GitId tree = buildTree(changeset.root(), paths);
    String message = Blobs.readText(repository, changeset.description().message());
    byte[] content =
        GitMapping.formatCommit(
            tree, null, changeset.description(), ChangesetTrailer.appendTrailer(message, id));
    GitId commit = GitId.compute(GitType.COMMIT, content);
    return CommitNode.of(
        new GitObject.Commit(commit, content, GitObject.Commit.OFF_MAIN, null, null, false));
  }

  private GitId buildTree(TreeId directory, PathSelection paths) {
    List<GitTreeEntry> entries = new ArrayList<>();
    for (GitTreeEntry entry : objects.loadEntries(directory)) {
      PathSelection child = paths.getRecursiveChild(requireNonNull(entry.source()).name());
      TreeId source = child == null ? null : TreeRef.of(entry).source();
      if (child != null && child.isSelected()) {
        entries.add(entry);
      } else if (child != null && source != null) {
        entries.add(
            new GitTreeEntry(entry.name(), FileMode.DIRECTORY, buildTree(source, child), null));
      }
    }
    return objects.addSyntheticTree(entries);
  }
}
