package dev.piton.remote;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import dev.piton.remote.pack.GitObjects;
import dev.piton.remote.pack.TreeCache;
import dev.piton.remote.push.PushedStack;
import dev.piton.remote.wire.PacketReader;
import dev.piton.remote.wire.PacketWriter;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node's side of Git's smart HTTP protocol. Thread-safe. */
public final class GitRemote {
  public static final String UPLOAD_PACK = "git-upload-pack";
  public static final String RECEIVE_PACK = "git-receive-pack";

  static final String AGENT = "agent=piton";
  static final String OBJECT_FORMAT = "object-format=sha1";

  private static final int MAX_LISTED_VIEW_COUNT = 20_000;

  /** A quarter of the heap size, so that 1 GiB has room for the trees of 3 million files. */
  private static final int TREE_CACHE_FACTOR = 8;

  private final Repository repository;
  private final long maxKeptBytes;
  private final TreeCache treeCache;
  private final ListedRefs listedRefs;
  private final TreeRequests treeRequests = new TreeRequests();
  private final ServedCommits servedCommits = new ServedCommits();
  private final Cache<GitId, ChangesetId> listedViews =
      Caffeine.newBuilder().maximumSize(MAX_LISTED_VIEW_COUNT).executor(Runnable::run).build();

  public GitRemote(Repository repository) {
    this(repository, Runtime.getRuntime().maxMemory() / 32);
  }

  GitRemote(Repository repository, long maxKeptBytes) {
    this.maxKeptBytes = maxKeptBytes;
    this.treeCache = new TreeCache(TREE_CACHE_FACTOR * maxKeptBytes);
    this.repository = repository;
    this.listedRefs = new ListedRefs(repository);
  }

  /**
   * Answers {@code GET URL/info/refs?service=SERVICE} for a fetch. A failure precedes all output.
   *
   * @param protocol the header Git-Protocol
   */
  public void writeAdvertisement(
      RemoteUrl url, @Nullable String service, @Nullable String protocol, OutputStream output)
      throws IOException {
    if (!UPLOAD_PACK.equals(service)) {
      throw PitonException.invalidRequest(
          "service is not " + UPLOAD_PACK + "; Git's dumb protocol is not supported");
    }
    PacketWriter writer = new PacketWriter(output);
    if (isV2(protocol)) {
      UploadPackV2.writeAdvertisement(writer);
    } else {
      UploadPackV0.writeAdvertisement(
          openNamespace(url, openObjects()).listRefs(List.of()), writer);
    }
  }

  /**
   * Answers {@code POST URL/git-upload-pack}. The caller passes a failure to {@link
   * RemoteResponse#sendError}, since Git does not print the body of an HTTP error here.
   */
  public void serveUploadPack(
      RemoteUrl url, @Nullable String protocol, InputStream body, RemoteResponse response)
      throws IOException {
    GitObjects objects = openObjects();
    Namespace namespace = openNamespace(url, objects);
    PacketReader reader = new PacketReader(new BufferedInputStream(body));
    response.setCommitListener(id -> servedCommits.recordCommit(url, id));
    if (isV2(protocol)) {
      new UploadPackV2(objects, namespace, response).serveCommand(reader);
    } else {
      new UploadPackV0(objects, namespace, response).serveRequest(reader);
    }
  }

  /** Answers {@code GET URL/info/refs?service=git-receive-pack}. A failure precedes all output. */
  public void writePushAdvertisement(RemoteUrl url, Caller caller, OutputStream output)
      throws IOException {
    caller.checkCanWrite();
    Stream<GitId> served = servedCommits.listCommits(url).stream();
    Stream<GitId> haves =
        url instanceof RemoteUrl.View
            ? served.filter(listedViews.asMap()::containsKey)
            : Stream.concat(served, openRepositoryBases().sampleMain().stream());
    ReceivePack.writeAdvertisement(
        haves.distinct().toList(),
        url instanceof RemoteUrl.View
            ? List.of()
            : RequestContext.getCurrent().computeWithMemory(listedRefs::listAllRefs),
        new PacketWriter(output));
  }

  /**
   * Answers {@code POST URL/git-receive-pack}, and returns a line for each effect. A refusal is
   * part of the response. It throws for malformed commands, before any output.
   */
  public List<String> serveReceivePack(
      RemoteUrl url, Caller caller, InputStream body, OutputStream output) throws IOException {
    GitObjects objects = openObjects();
    PushedStack.BaseFinder bases =
        url instanceof RemoteUrl.View view
            ? new ViewNamespace(objects, view, listedViews)
            : openRepositoryBases();
    return new ReceivePack(objects, url, bases, caller)
        .serveRequest(new BufferedInputStream(body), new PacketWriter(output));
  }

  /** Returns a task that keeps the tip's Git trees cached, until its thread is interrupted. */
  public Runnable createTreeWarmer() {
    return new TreeWarmer(this::openObjects);
  }

  GitObjects openObjects() {
    return new GitObjects(repository, treeCache, maxKeptBytes);
  }

  private RepositoryBases openRepositoryBases() {
    return new RepositoryBases(repository, repository.getGitIndex(), null);
  }

  private Namespace openNamespace(RemoteUrl url, GitObjects objects) {
    return switch (url) {
      case RemoteUrl.Whole whole ->
          new RepositoryNamespace(objects, whole.hint(), treeRequests, listedRefs);
      case RemoteUrl.View view -> new ViewNamespace(objects, view, listedViews);
    };
  }

  private static boolean isV2(@Nullable String protocol) {
    return protocol != null && List.of(protocol.split(":", -1)).contains("version=2");
  }
}
