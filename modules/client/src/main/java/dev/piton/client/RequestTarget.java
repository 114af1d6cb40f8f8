package dev.piton.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.query.PageRequest;
import dev.piton.model.RepositoryPath;
import java.net.URLEncoder;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Builds the path and the query of a request. */
final class RequestTarget {
  private final StringJoiner target;

  RequestTarget(String path) {
    target = new StringJoiner("&", path + "?", "");
  }

  /** Adds nothing if {@code value} is null. */
  RequestTarget addParameter(String name, @Nullable Object value) {
    if (value != null) {
      target.add(name + "=" + URLEncoder.encode(value.toString(), UTF_8));
    }
    return this;
  }

  RequestTarget addFlag(String name, boolean isSet) {
    return isSet ? addParameter(name, true) : this;
  }

  RequestTarget addPaths(List<RepositoryPath> paths) {
    return addPaths("path", paths);
  }

  RequestTarget addPaths(String name, List<RepositoryPath> paths) {
    paths.forEach(path -> addParameter(name, path.isRoot() ? "." : path));
    return this;
  }

  RequestTarget addPage(PageRequest page) {
    return addParameter("limit", page.limit()).addParameter("cursor", page.cursor());
  }

  @Override
  public String toString() {
    return target.toString();
  }
}
