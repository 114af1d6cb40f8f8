package dev.piton.mcp;

import java.util.Map;
import java.util.TreeMap;

/** The result of a call that failed, in the form of the HTTP API's errors. */
record Failure(Map<String, Object> error) {
  static Failure of(String code, String message, Map<String, Object> details) {
    Map<String, Object> error = new TreeMap<>(details);
    error.put("code", code);
    error.put("message", message);
    return new Failure(error);
  }
}
