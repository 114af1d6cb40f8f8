package dev.piton.remote.pack;

import dev.piton.api.RequestContext;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitCommitHeader;
import dev.piton.model.git.GitId;
import dev.piton.remote.wire.FetchRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The commits that a fetch sends, and the client's new shallow boundary. Immutable once built. */
public final class CommitSelection {
  private static final int UNLIMITED = FetchRequest.INFINITE_DEPTH;

  private final ClientState client;
  private final CommitGraph graph;
  private final Set<CommitNode> wants;
  private final Set<GitId> visitedIds = new HashSet<>();
  private final Map<GitId, CommitNode> sentCommits = new LinkedHashMap<>();
  private final Set<GitId> newShallows = new LinkedHashSet<>();
  private final List<GitId> unshallows = new ArrayList<>();

  private CommitSelection(CommitGraph graph, ClientState client, List<CommitNode> wants) {
    this.client = client;
    this.graph = graph;
    this.wants = new LinkedHashSet<>(wants);
  }

  /** {@code excludedSequence} is the highest of the request's {@code deepen-not}; 0 for none. */
  public static CommitSelection select(
      GitObjects objects,
      FetchRequest request,
      ClientState client,
      List<CommitNode> wants,
      long excludedSequence,
      Runnable progressListener) {
    RequestContext context = RequestContext.getCurrent();
    for (boolean isLarge = !context.isSmall(); ; isLarge = true) {
      try {
        return selectInGraph(
            new CommitGraph(objects, client, isLarge, progressListener),
            request,
            client,
            wants,
            excludedSequence);
      } catch (CommitGraph.LargeGraphException _) {
        // The wait for a large slot may be long, so it holds none of the memory of small requests.
        context.releaseMemory();
        context.expectResponseBytes(Long.MAX_VALUE);
        // A smaller first charge would pass the plans that wait.
        context.holdMemory(ObjectSelection.LARGE_PLAN_BYTES);
      }
    }
  }

  private static CommitSelection selectInGraph(
      CommitGraph graph,
      FetchRequest request,
      ClientState client,
      List<CommitNode> wants,
      long excludedSequence) {
    CommitSelection selection = new CommitSelection(graph, client, wants);
    int depth = request.getDepth();
    Long since = request.findSinceSeconds();
    if (!request.isDeepening()) {
      selection.addMissingAncestors(wants);
    } else if (depth == UNLIMITED) {
      List<CommitNode> roots = new ArrayList<>(wants);
      roots.addAll(client.getShallows());
      selection.walkCommits(
          roots,
          UNLIMITED,
          node -> client.hasCommit(node) && !client.isShallow(node.getId()),
          _ -> false);
    } else if (depth > 0 && request.hasOption("deepen-relative")) {
      selection.walkCommits(client.getShallows(), depth + 1, _ -> false, _ -> false);
      selection.addMissingAncestors(wants);
    } else if (depth > 0) {
      selection.walkCommits(wants, depth, _ -> false, _ -> false);
    } else {
      selection.walkIncluded(node ->
          node.getMainSequence() > excludedSequence
              && (since == null
                  || GitCommitHeader.parseCommitTime(node.commit().content()) >= since));
    }
    return selection;
  }

  private void addMissingAncestors(List<CommitNode> roots) {
    walkCommits(roots, UNLIMITED, client::hasCommit, _ -> false);
  }

  /**
   * As in Git, the boundary is that of all included commits, also of those behind a merge on the
   * boundary, which the client may reach in another way. Unlike Git, it also sends those, since a
   * later fetch fails to deepen a shallow commit that the client lacks.
   */
  private void walkIncluded(Predicate<CommitNode> isIncluded) {
    wants.forEach(graph::addNode);
    Map<GitId, CommitNode> included = new LinkedHashMap<>();
    for (List<CommitNode> level = List.copyOf(wants); !level.isEmpty(); ) {
      List<CommitNode> children =
          level.stream()
              .filter(
                  node -> isIncluded.test(node) && included.putIfAbsent(node.getId(), node) == null)
              .toList();
      graph.loadParents(children, UNLIMITED);
      level =
          children.stream().flatMap(child -> child.parents().stream()).map(graph::getNode).toList();
    }
    if (included.isEmpty()) {
      throw PitonException.invalidRequest("no commits selected for shallow requests");
    }
    Predicate<CommitNode> isOnBoundary =
        node ->
            included.containsKey(node.getId()) && !included.keySet().containsAll(node.parents());
    List<CommitNode> roots = new ArrayList<>(wants);
    included.values().stream().filter(isOnBoundary).forEach(roots::add);
    client.getShallows().stream()
        .filter(node -> included.containsKey(node.getId()))
        .forEach(roots::add);
    walkCommits(
        roots,
        UNLIMITED,
        node -> !included.containsKey(node.getId()) && client.hasCommit(node),
        isOnBoundary);
  }

  /**
   * Walks breadth-first, so each commit is visited at its least depth.
   *
   * @param isComplete whether the client needs nothing behind a commit
   * @param isOnBoundary whether a commit becomes shallow
   */
  private void walkCommits(
      List<CommitNode> roots,
      int maxDepth,
      Predicate<CommitNode> isComplete,
      Predicate<CommitNode> isOnBoundary) {
    List<CommitNode> level = new ArrayList<>();
    for (CommitNode root : roots) {
      graph.addNode(root);
      visitCommit(root, level);
      // A want is evidence against what the sequences imply.
      if (wants.contains(root) && !client.isHave(root.getId())) {
        sentCommits.put(root.getId(), root);
      }
    }
    for (int depth = 1; !level.isEmpty(); depth++) {
      List<CommitNode> children = level.stream().filter(isComplete.negate()).toList();
      level = new ArrayList<>();
      if (depth < maxDepth) {
        graph.loadParents(children, maxDepth - depth);
      }
      for (CommitNode child : children) {
        boolean isCut = depth == maxDepth ? !child.parents().isEmpty() : isOnBoundary.test(child);
        if (isCut || child.commit().isShallow()) {
          if (!client.isShallow(child.getId())) {
            newShallows.add(child.getId());
          }
          continue;
        }
        if (client.isShallow(child.getId())) {
          unshallows.add(child.getId());
        }
        for (GitId parent : child.parents()) {
          visitCommit(graph.getNode(parent), level);
        }
      }
    }
  }

  private void visitCommit(CommitNode node, List<CommitNode> level) {
    if (visitedIds.add(node.getId())) {
      level.add(node);
      if (!client.hasCommit(node)) {
        sentCommits.put(node.getId(), node);
      }
    }
  }

  public Set<GitId> getNewShallows() {
    return newShallows;
  }

  public List<GitId> getUnshallows() {
    return unshallows;
  }

  long getHeapBytes() {
    return graph.getHeapBytes();
  }

  /** Returns the wanted commits that are sent. */
  List<CommitNode> listSentWants() {
    return wants.stream().filter(want -> sentCommits.containsKey(want.getId())).toList();
  }

  /** Returns the commits to send, each after its first parent. */
  List<CommitNode> listSentCommits() {
    Map<GitId, CommitNode> remaining = new LinkedHashMap<>(sentCommits);
    List<CommitNode> commits = new ArrayList<>();
    Deque<CommitNode> chain = new ArrayDeque<>();
    for (GitId id : List.copyOf(sentCommits.keySet()).reversed()) {
      for (CommitNode node = remaining.remove(id); node != null; ) {
        chain.push(node);
        node = node.parents().isEmpty() ? null : remaining.remove(node.parents().getFirst());
      }
      commits.addAll(chain);
      chain.clear();
    }
    return commits;
  }

  /** Returns a commit that the client has, or gets before {@code node}, with similar files. */
  @Nullable CommitNode findBase(CommitNode node) {
    CommitNode parent = node.parents().isEmpty() ? null : graph.findNode(node.parents().getFirst());
    return parent != null && (sentCommits.containsKey(parent.getId()) || client.hasCommit(parent))
        ? parent
        : findBestHave();
  }

  @Nullable CommitNode findBestHave() {
    return client.findBestHave();
  }
}
