package dev.piton.client.protocol;

/** The HTTP headers and media types that Piton defines. */
public final class Headers {
  public static final String CHANGESET = "Piton-Changeset";
  public static final String SEQUENCE = "Piton-Sequence";
  public static final String EPOCH = "Piton-Epoch";
  public static final String REQUEST_ID = "Piton-Request-Id";

  /** Marks the response of a land that repeats the result of an earlier request. */
  public static final String REPLAYED = "Piton-Replayed";

  /** Carries {@link dev.piton.api.Caller#draftKey}. */
  public static final String DRAFT_KEY = "Piton-Draft-Key";

  /** The milliseconds within which the sender needs a response or an error. */
  public static final String TIMEOUT = "Piton-Timeout";

  /** In the response to a node's probe of {@code /healthz}, marks the store that leads. */
  public static final String LEADER = "Piton-Leader";

  /** In the response to {@code /healthz}, marks a cache that reaches none of its upstream nodes. */
  public static final String ISOLATED = "Piton-Isolated";

  public static final String BINARY_TYPE = "application/octet-stream";

  /** The type of an RPC. Without its parameter, a 0.6.0 store does not mark a replayed land. */
  public static final String RPC_TYPE = BINARY_TYPE + ";version=2";

  public static final String JSON_TYPE = "application/json";

  /**
   * While bound, the client sends this value as {@link #REQUEST_ID}, so that the id follows a job
   * through the tiers.
   */
  public static final ScopedValue<String> CURRENT_REQUEST_ID = ScopedValue.newInstance();

  /** On a response to a node: the stores' time, in milliseconds since the Unix epoch. */
  public static final String TIME = "Piton-Time";

  /** Between nodes: the {@link dev.piton.api.HistoryId} of the sender of a request or response. */
  public static final String HISTORY = "Piton-History";

  /** On a request of a node: the ids of the token keys that it accepts, separated by commas. */
  public static final String TOKEN_KEYS = "Piton-Token-Keys";

  /** On a response to a node: those of {@link #TOKEN_KEYS} that are revoked. */
  public static final String REVOKED_KEYS = "Piton-Revoked-Keys";

  /** On each request of a joined host: its token, which stands for a node certificate. */
  public static final String HOST_TOKEN = "Piton-Host-Token";

  private Headers() {}
}
