package dev.piton.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.remote.RemoteUrl;
import dev.piton.remote.wire.PacketWriter;
import java.util.Base64;
import java.util.List;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.jspecify.annotations.Nullable;

/** How the requests of Git clients differ from the API's: their paths, credentials and errors. */
public final class GitRequests {
  private static final String ROUTE_PREFIX = RemoteUrl.PREFIX + "{repository}";

  public static final String INFO_REFS_PATH = ROUTE_PREFIX + "/info/refs";
  public static final String UPLOAD_PACK_PATH = ROUTE_PREFIX + "/git-upload-pack";
  public static final String RECEIVE_PACK_PATH = ROUTE_PREFIX + "/git-receive-pack";

  private static final List<String> OPERATIONS =
      List.of(INFO_REFS_PATH, UPLOAD_PACK_PATH, RECEIVE_PACK_PATH).stream()
          .map(path -> path.substring(ROUTE_PREFIX.length()))
          .toList();
  private static final String BASIC_PREFIX = "Basic ";

  private GitRequests() {}

  /** Returns the URL of the remote in the path of a request that has a route. */
  public static String removeOperation(String path) {
    return path.substring(0, path.length() - findOperation(path).length());
  }

  static boolean isGitPath(@Nullable String path) {
    return path != null && path.startsWith(RemoteUrl.PREFIX);
  }

  /** Returns the path under which a Git request's route is listed, and any other path as it is. */
  static String toRoutePath(String path) {
    String operation = isGitPath(path) ? findOperation(path) : "";
    return operation.isEmpty() ? path : ROUTE_PREFIX + operation;
  }

  /**
   * Returns the password of Basic credentials on a Git path, or null. A browser repeats such
   * credentials by itself, so the API does not accept them.
   */
  static @Nullable String findBasicToken(@Nullable String path, String authorization) {
    if (!isGitPath(path)
        || !authorization.regionMatches(true, 0, BASIC_PREFIX, 0, BASIC_PREFIX.length())) {
      return null;
    }
    try {
      String encoded = authorization.substring(BASIC_PREFIX.length()).strip();
      String credentials = new String(Base64.getDecoder().decode(encoded), UTF_8);
      return credentials.substring(credentials.indexOf(':') + 1).strip();
    } catch (IllegalArgumentException _) {
      throw new PitonException(ErrorCode.UNAUTHENTICATED, "the Basic credentials are not base64");
    }
  }

  /** Git prints only a body of plain text, and sends credentials only for a Basic challenge. */
  static byte[] formatError(PitonException error, HttpFields.Mutable headers) {
    headers.put(HttpHeader.CONTENT_TYPE, "text/plain; charset=utf-8");
    if (error.getCode() == ErrorCode.UNAUTHENTICATED) {
      headers.put(HttpHeader.WWW_AUTHENTICATE, "Basic realm=\"Piton\"");
    }
    return (PacketWriter.formatMessage("piton: " + error.getMessage()) + "\n").getBytes(UTF_8);
  }

  private static String findOperation(String path) {
    return OPERATIONS.stream().filter(path::endsWith).findFirst().orElse("");
  }
}
