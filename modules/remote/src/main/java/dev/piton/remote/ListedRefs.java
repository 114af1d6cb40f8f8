package dev.piton.remote;

import dev.piton.api.GitIndex;
import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTag;
import dev.piton.remote.pack.CommitNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tags and release branches as Git's refs. Thread-safe. */
final class ListedRefs {
  private static final int REF_HEAP_BYTES = 600;

  private final Repository repository;

  /** The annotated tags that this node has listed, by commit. A tag is never deleted. */
  private final Map<GitId, Set<GitId>> tagsByCommit = new ConcurrentHashMap<>();

  ListedRefs(Repository repository) {
    this.repository = repository;
  }

  /** Returns the prefix of each kind of ref that {@code prefixes} may select. */
  static List<String> selectKinds(List<String> prefixes) {
    return Stream.of(RefName.Kind.values())
        .map(RefName.Kind::getGitPrefix)
        .filter(kind ->
            Namespace.isListed(kind, prefixes)
                || prefixes.stream()
                    .anyMatch(prefix -> prefix.startsWith(kind) && !prefix.equals(Namespace.MAIN)))
        .toList();
  }

  /**
   * Starts the read of the refs that {@code prefixes} may select, unless there can be none.
   *
   * @param version as in {@link RefService.Query}
   */
  Future<List<Ref>> startRead(List<String> prefixes, @Nullable Long version) {
    List<String> kinds = selectKinds(prefixes);
    // Whether a tag is shown depends on the branches.
    String prefix =
        kinds.contains(RefName.Kind.TAG.getGitPrefix()) ? "" : RefName.Kind.BRANCH.getGitPrefix();
    return kinds.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : CompletableFuture.supplyAsync(
            () -> RefService.listRefs(repository, prefix, version), Thread::startVirtualThread);
  }

  /** Returns those of {@code read} that {@code prefixes} select, with their Git ids. */
  List<Namespace.Ref> finishRead(Future<List<Ref>> read, List<String> prefixes) {
    List<Ref> refs =
        selectVisible(RequestContext.getCurrent().awaitWhileIdle(read, "a read of the refs"))
            .filter(ref -> Namespace.isListed(ref.name().toGitName(), prefixes))
            .toList();
    RequestContext.getCurrent().holdMemory((long) REF_HEAP_BYTES * refs.size());
    Iterator<GitId> commits =
        refs.stream()
            .filter(ref -> ref.annotation() == null)
            .map(Ref::changeset)
            .gather(Gatherers.windowFixed(GitIndex.MAX_BATCH_COUNT))
            .flatMap(batch -> repository.getGitIndex().readCommitIds(batch).stream())
            .toList()
            .iterator();
    List<Namespace.Ref> listed = new ArrayList<>();
    for (Ref ref : refs) {
      GitTag tag = ref.annotation();
      if (tag == null) {
        listed.add(new Namespace.Ref(ref.name().toGitName(), commits.next()));
      } else {
        tagsByCommit.computeIfAbsent(tag.commit(), _ -> new CopyOnWriteArraySet<>()).add(tag.id());
        listed.add(new Namespace.Ref(ref.name().toGitName(), tag.id(), tag.commit()));
      }
    }
    return listed;
  }

  /** Omits the names that would shadow another ref. Release 0.7.0 accepted them, permanently. */
  private static Stream<Ref> selectVisible(List<Ref> refs) {
    Set<String> branchNames =
        refs.stream()
            .map(Ref::name)
            .filter(name -> name.kind() == RefName.Kind.BRANCH)
            .map(RefName::name)
            .collect(Collectors.toSet());
    return refs.stream()
        .filter(ref -> !ref.name().isReserved())
        .filter(ref ->
            ref.name().kind() == RefName.Kind.BRANCH || !branchNames.contains(ref.name().name()));
  }

  List<Namespace.Ref> listAllRefs() {
    return finishRead(startRead(List.of(), null), List.of());
  }

  /** Returns the annotated tags of {@code commits} that this node has listed. */
  List<GitId> findTags(List<CommitNode> commits) {
    return commits.stream()
        .flatMap(commit -> tagsByCommit.getOrDefault(commit.getId(), Set.of()).stream())
        .toList();
  }
}
