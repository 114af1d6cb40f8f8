package dev.piton.remote;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Deadline;
import dev.piton.api.GitObject;
import dev.piton.api.RequestContext;
import dev.piton.model.BranchLink;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.MemoryLimitException;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import dev.piton.remote.pack.ClientState;
import dev.piton.remote.pack.CommitNode;
import dev.piton.remote.pack.CommitSelection;
import dev.piton.remote.pack.GitObjects;
import dev.piton.remote.pack.ObjectSelection;
import dev.piton.remote.pack.PackSender;
import dev.piton.remote.wire.FetchRequest;
import dev.piton.remote.wire.PacketWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps of one fetch request that both protocol versions share. Not thread-safe. */
final class Fetch implements Closeable {
  private static final int MAX_SMALL_DEPTH = 2;
  private static final int MAX_INSPECTED_COUNT = 16;
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(2);

  private final GitObjects objects;
  private final Namespace namespace;
  private final FetchRequest request;
  private final RemoteResponse response;
  private final Namespace.Wants wants;
  private final List<CommitNode> haves;
  private final boolean wantsBranch;
  private @Nullable Supplier<CommitSelection> commitSelector;
  private @Nullable CommitSelection commits;
  private @Nullable PackRelay relay;
  private @Nullable List<String> shallowLines;
  private Deadline keepAliveTime;

  Fetch(GitObjects objects, Namespace namespace, FetchRequest request, RemoteResponse response) {
    this.objects = objects;
    this.namespace = namespace;
    this.request = request;
    this.response = response;
    response.recordWants(request.getWants());
    // A relay times out unless the response begins.
    this.keepAliveTime = Deadline.after(response.isRelayed() ? Duration.ZERO : KEEP_ALIVE_INTERVAL);
    this.wants = computeWithMemory(() -> namespace.resolveWants(request));
    this.wantsBranch =
        !request.getHaves().isEmpty()
            && wants.commits().stream()
                .filter(want -> !want.commit().isOnMain())
                .limit(MAX_INSPECTED_COUNT)
                .anyMatch(want -> findBranchLink(want) != null);
    this.haves =
        computeWithMemory(() ->
            namespace.findHaves(
                request.getHaves(), wantsBranch || request.hasOption("wait-for-done")));
  }

  /**
   * Returns the haves to acknowledge. A client sends no ancestor of those, so a draft is left out:
   * its base says more.
   */
  List<GitId> listCommonCommits() {
    return haves.stream()
        .filter(have ->
            have.commit().isOnMain()
                || have.parents().isEmpty()
                || (wantsBranch && findBranchLink(have) != null)
                || request.getShallows().contains(have.getId())
                || request.hasOption("wait-for-done"))
        .map(CommitNode::getId)
        .toList();
  }

  /**
   * Returns whether further haves would hardly make the pack smaller. Main is a chain, so one
   * common commit is enough for it. A client may name its commit of a branch at any later time.
   */
  boolean isReady() {
    return !wantsBranch && !listCommonCommits().isEmpty();
  }

  private @Nullable BranchLink findBranchLink(CommitNode node) {
    ChangesetId id = node.commit().changeset();
    if (id == null || node.commit().isOnMain() || node.parents().isEmpty()) {
      return null;
    }
    Changeset changeset = objects.getRepository().readChangeset(id);
    return changeset.isOnBranch() ? BranchLink.of(changeset) : null;
  }

  /** A client names no ancestor of an acknowledged commit, so this adds the last one on main. */
  private List<CommitNode> addFork(List<CommitNode> shallows) {
    long sequence =
        !wantsBranch || !shallows.stream().allMatch(shallow -> shallow.commit().isOnMain())
            ? 0
            : haves.stream()
                .flatMap(have -> Stream.ofNullable(findBranchLink(have)))
                .mapToLong(BranchLink::getForkSequence)
                .max()
                .orElse(0);
    return sequence > 0
            && objects.getIndex().readCommits(sequence, 1).getFirst()
                instanceof GitObject.Commit fork
        ? Stream.concat(haves.stream(), Stream.of(CommitNode.of(fork))).toList()
        : haves;
  }

  /** Selects the commits, and returns the lines that tell the client its new shallow boundary. */
  List<String> listShallowLines() throws IOException {
    if (shallowLines == null) {
      // Git does not repeat a request that was shed.
      RequestContext.getCurrent().setHeartbeatSender(this::trySendKeepAlive);
      ClientState client = readClientState();
      long excludedSequence =
          request.getExcludedRefs().stream().mapToLong(this::resolveExcludedRef).max().orElse(0);
      commitSelector =
          () ->
              CommitSelection.select(
                  objects, request, client, wants.commits(), excludedSequence, this::sendKeepAlive);
      commits = planOrRelay(commitSelector);
      shallowLines =
          commits == null
              ? requireNonNull(relay).getShallowLines()
              : Stream.concat(
                      commits.getNewShallows().stream().map(id -> "shallow " + id),
                      commits.getUnshallows().stream().map(id -> "unshallow " + id))
                  .toList();
    }
    return shallowLines;
  }

  /**
   * A fetch of the tip, or of its parent too, is small whatever the client has, so it looks up no
   * shallow commit. A reused workspace can then fetch a known commit without the stores.
   */
  private ClientState readClientState() {
    List<GitId> ids = wants.commits().isEmpty() ? List.of() : List.copyOf(request.getShallows());
    if (request.getDepth() == 0
        || request.getDepth() > MAX_SMALL_DEPTH
        || request.hasOption("deepen-relative")) {
      List<CommitNode> shallows = namespace.findCommits(ids);
      return new ClientState(addFork(shallows), shallows, Set.of());
    }
    List<CommitNode> cached = new ArrayList<>();
    Set<GitId> unresolved = new HashSet<>();
    for (GitId id : ids) {
      if (objects.getIndex().peekObject(id) instanceof GitObject.Commit commit) {
        cached.add(CommitNode.of(commit));
      } else {
        unresolved.add(id);
      }
    }
    return new ClientState(haves, cached, unresolved);
  }

  /** libgit2 rejects a newline after these. */
  void writeShallowLines() throws IOException {
    for (String line : listShallowLines()) {
      response.getWriter().writeText(line);
    }
  }

  void sendPack(boolean hasSideBand) throws IOException {
    PacketWriter writer = response.getWriter();
    listShallowLines();
    response.beginPack(hasSideBand);
    // Another store may not know a draft's id without the commit.
    wants.commits().stream()
        .filter(commit -> commit.commit().isOnMain() || commit.parents().isEmpty())
        .limit(1)
        .forEach(commit -> response.recordCommit(commit.getId()));
    try {
      ObjectSelection selection = relay != null ? null : planOrRelay(this::selectObjects);
      response.reserveMemory(
          PackSender.BUFFER_BYTES
              + (selection == null ? PackSender.BUFFER_BYTES : selection.getContentBytes()));
      // Admission may now wait within a write, where no other packet can start.
      RequestContext.getCurrent().setHeartbeatSender(() -> false);
      if (selection == null) {
        requireNonNull(relay).copyPack(writer, hasSideBand);
      } else {
        PackSender.sendPack(
            objects,
            selection,
            response.isCompressed(),
            hasSideBand ? writer.openDataBand() : writer.getRawOutput());
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (PitonException e) {
      throw e.getCode() != ErrorCode.REDACTED
          ? e
          : new PitonException(
              ErrorCode.REDACTED,
              e.getMessage()
                  + "; leave that version out with --depth or, for a file, --filter=blob:none",
              e);
    }
    if (hasSideBand) {
      writer.writeFlush();
    }
  }

  private ObjectSelection selectObjects() {
    // A wait for memory ends the charge for the commits, so the next attempt selects them again.
    CommitSelection selectedCommits =
        commits != null ? commits : requireNonNull(commitSelector).get();
    commits = null;
    ObjectSelection selection = new ObjectSelection(objects, selectedCommits, this::sendKeepAlive);
    // A wanted tree is walked whole, so it precedes any comparison with a base.
    selection.addWantedObjects(wants.otherObjects(), wants.filter());
    if (request.hasOption("include-tag")) {
      selection.addWantedObjects(namespace.findTags(selection.getCommits()), wants.filter());
    }
    selection.addCommitContents(
        selectedCommits, wants.filter(), wants.hint(), response.findUpstream() != null);
    selection.finishSelection();
    return selection;
  }

  /** Returns null if the plan is too large for this node, and the upstream has taken over. */
  private <T> @Nullable T planOrRelay(Supplier<T> planner) throws IOException {
    PackRelay.Upstream upstream = response.findUpstream();
    try {
      return computeWithMemory(planner);
    } catch (PitonException e) {
      if (upstream == null || e.getCode() != ErrorCode.TOO_LARGE) {
        throw e;
      }
    }
    relay =
        PackRelay.open(
            upstream, request, haves.stream().map(CommitNode::getId).toList(), this::sendKeepAlive);
    return null;
  }

  @Override
  public void close() throws IOException {
    if (relay != null) {
      relay.close();
    }
  }

  private void sendKeepAlive() {
    if (keepAliveTime.isExpired() && response.acceptsKeepAlive()) {
      keepAliveTime = Deadline.after(KEEP_ALIVE_INTERVAL);
      try {
        response.getWriter().sendKeepAlive();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** A client that accepts no keep-alive waits without one. */
  private boolean trySendKeepAlive() {
    try {
      if (response.acceptsKeepAlive()) {
        response.getWriter().sendKeepAlive();
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private long resolveExcludedRef(String name) {
    List<String> names = List.of(name, "refs/tags/" + name, "refs/heads/" + name);
    List<GitId> ids =
        namespace.listRefs(names).stream()
            .filter(ref -> names.contains(ref.name()))
            .<GitId>mapMulti((ref, sink) -> {
              if (ref.id() != null) {
                sink.accept(requireNonNullElse(ref.peeledId(), ref.id()));
              }
            })
            .toList();
    return namespace.findCommits(ids).stream()
        .<Long>mapMulti((commit, sink) -> {
          // Of main, a release branch excludes the commits through its fork.
          BranchLink link = findBranchLink(commit);
          if (commit.commit().isOnMain()) {
            sink.accept(commit.getMainSequence());
          } else if (link != null
              && wants.commits().stream().allMatch(want -> want.commit().isOnMain())) {
            sink.accept(link.getForkSequence());
          }
        })
        .findFirst()
        .orElseThrow(() ->
            PitonException.invalidRequest(
                "deepen-not=" + PitonException.quoteValue(name) + " is not a ref on main"));
  }

  private static <T> T computeWithMemory(Supplier<T> selection) {
    try {
      return RequestContext.getCurrent().computeWithMemory(selection);
    } catch (MemoryLimitException e) {
      throw e.getCode() != ErrorCode.TOO_LARGE
          ? e
          : new PitonException(
              ErrorCode.TOO_LARGE,
              ("no node has the memory for such a fetch (%s); use --depth, --filter or the URL"
                      + " /git/paths/PATHS.git")
                  .formatted(e.getMessage()),
              e);
    }
  }
}
