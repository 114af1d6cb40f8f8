package dev.piton.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Revision;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One of the three kinds of URL under {@code /git/}. */
public sealed interface RemoteUrl {
  String PREFIX = "/git/";

  /** The repository. With a {@code hint}, a filtered fetch gets a sparse checkout of it. */
  record Whole(@Nullable PathSelection hint) implements RemoteUrl {}

  /** One parentless commit with only {@code paths}. */
  record View(List<RepositoryPath> paths, Revision revision) implements RemoteUrl {}

  /** Parses a path that is still percent-encoded, without the suffix of Git's operation. */
  static RemoteUrl parse(String path) {
    String name = path.replaceFirst("(?:\\.git)?/*+\\z", "");
    if (name.equals(PREFIX + "repo")) {
      return new Whole(null);
    }
    if (name.startsWith(PREFIX + "paths/")) {
      // Git's insteadOf replaces a prefix. With this suffix, the URL of a longer name is invalid.
      String paths = name.substring((PREFIX + "paths/").length()).replaceFirst("@main\\z", "");
      return new Whole(PathSelection.of(parsePaths(paths)));
    }
    if (name.startsWith(PREFIX + "view/")) {
      String[] parts = name.substring((PREFIX + "view/").length()).split("@", 2);
      return new View(
          parsePaths(parts[0]),
          parts.length == 1 ? Revision.main() : Revision.parse(decodeText(parts[1])));
    }
    throw PitonException.notFound(
        "url=%s is not /git/repo.git, /git/paths/PATHS.git or /git/view/PATHS[@REV].git"
            .formatted(PitonException.quoteValue(path)));
  }

  private static List<RepositoryPath> parsePaths(String text) {
    List<RepositoryPath> paths = new ArrayList<>();
    for (String path : text.split(",", -1)) {
      if (path.isEmpty() || path.contains("@")) {
        throw PitonException.invalidRequest(
            "paths=%s has an empty path, or an @ that is not percent-encoded"
                .formatted(PitonException.quoteValue(text)));
      }
      paths.add(RepositoryPath.parseSelector(decodeText(path)));
    }
    return paths;
  }

  private static String decodeText(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException _) {
      throw PitonException.invalidRequest(
          "text=" + PitonException.quoteValue(text) + " has a malformed percent escape");
    }
  }
}
