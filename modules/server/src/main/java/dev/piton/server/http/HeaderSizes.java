package dev.piton.server.http;

import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.server.Request;

/** Estimates the heap that a request's URL and headers take, beyond that of ordinary ones. */
final class HeaderSizes {
  private static final int ORDINARY_BYTES = 1024;
  private static final int ORDINARY_COUNT = 16;

  /** A builder with spare capacity, the string, and its parts and decoded forms. */
  private static final int TEXT_FACTOR = 6;

  private static final int FIELD_BYTES = 160;

  /** A parsed path, and its entries in the collections of a query or a watch. */
  private static final int PARAMETER_BYTES = 320;

  private HeaderSizes() {}

  static long estimateHeaderBytes(long sizeBytes, int fieldCount) {
    return TEXT_FACTOR * Math.max(0, sizeBytes - ORDINARY_BYTES)
        + (long) FIELD_BYTES * Math.max(0, fieldCount - ORDINARY_COUNT);
  }

  /** Returns what {@code request} holds until it ends, and its connection has not charged. */
  static long estimateRequestBytes(Request request) {
    String target = request.getHttpURI().getPathQuery();
    int targetLength = target == null ? 0 : target.length();
    long parameterCount =
        target == null || targetLength < 256 ? 0 : target.chars().filter(c -> c == '&').count();
    long heldBytes = PARAMETER_BYTES * Math.max(0, parameterCount - ORDINARY_COUNT);
    if (request.getConnectionMetaData().getHttpVersion() != HttpVersion.HTTP_2) {
      return heldBytes;
    }
    long sizeBytes = targetLength;
    for (HttpField field : request.getHeaders()) {
      sizeBytes += field.getName().length() + field.getValue().length();
    }
    return heldBytes + estimateHeaderBytes(sizeBytes, request.getHeaders().size());
  }
}
