package dev.piton.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.ExchangedToken;
import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.BlameResult;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.DraftPathsPage;
import dev.piton.api.query.FileSelection;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.GrepQuery;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.LogOptions;
import dev.piton.api.query.LogPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.PatchOptions;
import dev.piton.api.query.Queries;
import dev.piton.api.query.Resolution;
import dev.piton.api.query.Rewrites;
import dev.piton.api.query.ShowPage;
import dev.piton.api.query.WatchListener;
import dev.piton.client.protocol.Bodies;
import dev.piton.client.protocol.ContentUploader;
import dev.piton.client.protocol.Headers;
import dev.piton.client.protocol.Json;
import dev.piton.client.routing.ResumableStream;
import dev.piton.client.transport.Call;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The Java SDK: a repository's primitives and history queries, over HTTP with failover and hedging.
 * Thread-safe, and meant to be shared, since it keeps its connections.
 *
 * {@snippet :
 * try (PitonClient client = PitonClient.connect(System.getenv("PITON_URL"), System.getenv("PITON_TOKEN"))) {
 *   Change change = Change.of(client.readMain().changeset(), "CI <ci@example.com>", "Add a note", List.of(FileEdit.writeText("docs/note.txt", "text\n")));
 *   LandResult result = client.land(client.getCaller(), new LandRequest.OfChange("job-17", change));
 * }
 * }
 */
public final class PitonClient extends HttpRepository implements Queries, Rewrites, AutoCloseable {
  private static final Duration WATCH_STALL_TIMEOUT = Duration.ofSeconds(12);

  /** For work whose duration follows its input, such as a rebase. */
  private static final Duration EXPENSIVE_CALL_TIMEOUT = Duration.ofMinutes(2);

  private final @Nullable String token;
  private final @Nullable HttpTransport ownTransport;

  /**
   * Uses {@code transport}, which the caller closes after this client. No connection is made yet.
   */
  public PitonClient(ClientOptions options, HttpTransport transport) {
    this(options, transport, null);
  }

  private PitonClient(
      ClientOptions options, HttpTransport transport, @Nullable HttpTransport ownTransport) {
    super(transport.createRouter(options));
    this.token = options.token();
    this.ownTransport = ownTransport;
  }

  /**
   * Returns a client of {@code urls}, which are separated by commas. HTTPS uses the JDK's default
   * trust.
   */
  public static PitonClient connect(String urls, String token) {
    HttpTransport transport = new HttpTransport(null);
    return new PitonClient(ClientOptions.of(urls, token), transport, transport);
  }

  /** Sends later calls to {@code urls}, and keeps the connections to those that it already had. */
  public void replaceUrls(List<String> urls) {
    if (urls.isEmpty()) {
      throw PitonException.invalidRequest("urls=[] names no node");
    }
    router.replaceUrls(urls);
  }

  /** Returns the caller for writes with this client's own token. */
  public Caller getCaller() {
    return Caller.ofToken(requireNonNull(token, "the client has no token"));
  }

  @Override
  public ListPage listFiles(
      Revision revision, RepositoryPath path, boolean isRecursive, PageRequest page) {
    return runQuery(
        createTarget("/v1/list", revision, List.of(path))
            .addParameter("recursive", isRecursive)
            .addPage(page),
        ListPage.class);
  }

  @Override
  public ShowPage showChangeset(Revision revision, PageRequest page) {
    return runQuery(createTarget("/v1/show", revision, List.of()).addPage(page), ShowPage.class);
  }

  @Override
  public LogPage readLog(
      Revision revision, List<RepositoryPath> paths, LogOptions options, PageRequest page) {
    return runQuery(
        createTarget("/v1/log", revision, paths)
            .addFlag("follow", options.followsRenames())
            .addFlag("files", options.includesFiles())
            .addPage(page),
        LogPage.class);
  }

  @Override
  public DraftPathsPage listDraftPaths(ChangesetId draft, PageRequest page) {
    return runQuery(
        new RequestTarget("/v1/drafts/paths").addParameter("draft", draft).addPage(page),
        DraftPathsPage.class);
  }

  @Override
  public BlameResult blameFile(Revision revision, RepositoryPath path) {
    return runQuery(createTarget("/v1/blame", revision, List.of(path)), BlameResult.class);
  }

  @Override
  public DiffPage diffFiles(
      Revision from,
      Revision to,
      List<RepositoryPath> paths,
      boolean findsRenames,
      PageRequest page) {
    RequestTarget target =
        createDiffTarget(from, to, paths).addFlag("renames", findsRenames).addPage(page);
    return findsRenames
        ? Json.MAPPER.readValue(router.exchange(createExpensiveGet(target)), DiffPage.class)
        : runQuery(target, DiffPage.class);
  }

  @Override
  public void writePatch(
      Revision from,
      Revision to,
      List<RepositoryPath> paths,
      PatchOptions options,
      OutputStream output)
      throws IOException {
    Call call =
        createExpensiveGet(
            createDiffTarget(from, to, paths)
                .addFlag("renames", options.findsRenames())
                .addParameter(
                    "context",
                    options.contextLineCount() == PatchOptions.DEFAULT_CONTEXT_LINE_COUNT
                        ? null
                        : options.contextLineCount())
                .addParameter("format", "patch"));
    new PatchDownload(output).copyPatch(() -> openStream(call));
  }

  @Override
  public ListPage findFiles(Revision revision, FileSelection files, PageRequest page) {
    // A selection of everything must still be a search, and not the listing of a directory.
    RequestTarget target = createSearchTarget("/v1/list", revision, files);
    return getJson(
        target.addParameter("glob", files.globs().isEmpty() ? "**" : null).addPage(page).toString(),
        ListPage.class);
  }

  @Override
  public GrepPage grepFiles(Revision revision, GrepQuery query, PageRequest page) {
    return getJson(
        createSearchTarget("/v1/grep", revision, query.files())
            .addParameter("pattern", query.pattern())
            .addFlag("first_match", query.isFirstMatchOnly())
            .addPage(page)
            .toString(),
        GrepPage.class);
  }

  @Override
  public void watchChangesets(Revision after, List<RepositoryPath> paths, WatchListener listener) {
    // A repeated request must not start at a later tip.
    Revision start = after.isMoving() ? after.pinIn(this) : after;
    ResumableStream.readStream(
        router, WATCH_STALL_TIMEOUT, new WatchReader(start, paths, listener));
  }

  @Override
  public ChangesetId rebaseDraft(
      Caller caller,
      ChangesetId draft,
      Revision onto,
      List<Resolution> resolutions,
      AuthorRights rights) {
    List<Bodies.File> files = uploadResolutions(caller, resolutions);
    // A retry onto a newer tip would be another draft. With resolutions, the node requires an id.
    Revision pinned = files.isEmpty() ? onto.pinIn(this) : onto;
    Boolean asAuthor = rights == AuthorRights.DEFAULT ? null : rights == AuthorRights.RESTORE;
    return postRewrite(
        caller,
        "/v1/rebase",
        onto,
        new Bodies.Rebase(draft, pinned.toString(), files.isEmpty() ? null : files, asAuthor));
  }

  @Override
  public ChangesetId revertChangeset(
      Caller caller, ChangesetId changeset, Revision onto, @Nullable String author) {
    // A retry onto a newer tip would be another draft.
    Revision pinned = onto.pinIn(this);
    return postRewrite(
        caller, "/v1/revert", onto, new Bodies.Revert(changeset, pinned.toString(), author));
  }

  @Override
  public ChangesetId cherryPickChangeset(
      Caller caller, ChangesetId changeset, Revision onto, List<FileEdit> resolutions) {
    List<Bodies.File> files = uploadResolutions(caller, Resolution.ofEdits(null, resolutions));
    Revision pinned = files.isEmpty() ? onto.pinIn(this) : onto;
    return postRewrite(
        caller,
        "/v1/cherry-pick",
        onto,
        new Bodies.CherryPick(changeset, pinned.toString(), files.isEmpty() ? null : files));
  }

  private ChangesetId postRewrite(Caller caller, String target, Revision onto, Object body) {
    return ConflictException.runRewrite(
        onto,
        () -> postJson(caller.ensureDraftKey(), target, body, Bodies.Created.class).changeset());
  }

  private List<Bodies.File> uploadResolutions(Caller caller, List<Resolution> resolutions) {
    ContentUploader uploader = new ContentUploader(this, caller);
    List<Bodies.File> files =
        resolutions.stream().map(each -> Bodies.File.of(each, uploader)).toList();
    uploader.flushBatch();
    return files;
  }

  /**
   * Sends a GET that has no method of its own here, such as "/v1/status". {@code target} is already
   * encoded.
   */
  public <T> T getJson(String target, Class<T> type) {
    return Json.MAPPER.readValue(router.exchange(Call.ofGet(target, Call.Kind.BULK)), type);
  }

  /** Returns a token of Piton for an OIDC token that a trust rule accepts. It needs no other. */
  public ExchangedToken exchangeToken(String oidcToken) {
    String form =
        "grant_type=urn:ietf:params:oauth:grant-type:token-exchange&subject_token_type=urn:ietf:params:oauth:token-type:jwt&subject_token="
            + URLEncoder.encode(oidcToken, UTF_8);
    JsonNode response =
        Json.MAPPER.readTree(
            router.exchange(
                Call.ofBody(
                    "POST",
                    "/v1/token",
                    Call.Kind.QUERY,
                    "application/x-www-form-urlencoded",
                    form.getBytes(UTF_8),
                    null)));
    return new ExchangedToken(
        response.path("access_token").asString(),
        response.path("expires_in").asLong(),
        response.path("scope").asString(),
        "");
  }

  /** As {@link #postJson}, for a request that has no long work, and so no extra timeout. */
  public <T> T postShortJson(Caller caller, String target, Object body, Class<T> type) {
    return Json.MAPPER.readValue(router.exchange(createJsonPost(caller, target, body)), type);
  }

  /** Sends a POST that has no method of its own here. It must be safe to repeat. */
  public <T> T postJson(Caller caller, String target, Object body, Class<T> type) {
    Call call = createJsonPost(caller, target, body).withExtraTimeout(EXPENSIVE_CALL_TIMEOUT);
    return Json.MAPPER.readValue(router.exchange(call), type);
  }

  /**
   * Streams the response of a GET, such as an archive. A failure in mid-stream is an IOException.
   */
  public InputStream openStream(String target) {
    return openStream(Call.ofGet(target, Call.Kind.BULK));
  }

  /** Streams the response of a POST with a JSON body. It must be safe to repeat. */
  public InputStream openStream(Caller caller, String target, Object body) {
    return openStream(createJsonPost(caller, target, body));
  }

  /** As {@link #openStream(Caller, String, Object)}, for a body that is not JSON. */
  public InputStream openBinaryStream(Caller caller, String target, byte[] body) {
    return openStream(
        Call.ofBody(
            "POST",
            target,
            Call.Kind.BULK,
            Headers.BINARY_TYPE,
            body,
            caller.token().isEmpty() ? null : caller.token()));
  }

  private InputStream openStream(Call call) {
    return router.openProbedStream(call, EXPENSIVE_CALL_TIMEOUT);
  }

  private static Call createExpensiveGet(RequestTarget target) {
    return Call.ofGet(target.toString(), Call.Kind.BULK).withExtraTimeout(EXPENSIVE_CALL_TIMEOUT);
  }

  private static Call createJsonPost(Caller caller, String target, Object body) {
    return Call.ofBody(
            "POST",
            target,
            Call.Kind.BULK,
            Headers.JSON_TYPE,
            Json.MAPPER.writeValueAsBytes(body),
            caller.token().isEmpty() ? null : caller.token())
        .withDraftKey(caller.draftKey());
  }

  private <T> T runQuery(RequestTarget target, Class<T> type) {
    return Json.MAPPER.readValue(
        router.exchange(Call.ofGet(target.toString(), Call.Kind.QUERY)), type);
  }

  private static RequestTarget createTarget(
      String endpoint, Revision revision, List<RepositoryPath> paths) {
    return new RequestTarget(endpoint).addParameter("rev", revision).addPaths(paths);
  }

  private static RequestTarget createSearchTarget(
      String endpoint, Revision revision, FileSelection files) {
    RequestTarget target =
        createTarget(endpoint, revision, files.paths()).addPaths("exclude", files.excludedPaths());
    files.pathspecs().forEach(pathspec -> target.addParameter("pathspec", pathspec));
    files.globs().forEach(glob -> target.addParameter("glob", glob));
    return target;
  }

  private static RequestTarget createDiffTarget(
      Revision from, Revision to, List<RepositoryPath> paths) {
    return new RequestTarget("/v1/diff")
        .addParameter("from", from)
        .addParameter("to", to)
        .addPaths(paths);
  }

  @Override
  public void close() {
    router.close();
    if (ownTransport != null) {
      ownTransport.close();
    }
  }
}
