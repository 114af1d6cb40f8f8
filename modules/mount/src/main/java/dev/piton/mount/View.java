package dev.piton.mount;

import dev.piton.model.PathHash;
import dev.piton.model.TreeId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A directory in the root of the file system, which serves as a layer of overlays. Its name says
 * all about it, so the root has no state.
 *
 * @param base null for a view of the whole tree. Otherwise the view holds only what differs, with
 *     whiteouts, and shows the tree when it lies over the view of {@code base}
 */
record View(TreeId tree, @Nullable TreeId base) {
  private static final Pattern NAME = Pattern.compile("([0-9a-f]{64})(?:-([0-9a-f]{64}))?");

  /** Returns null for any other name than a view's. */
  static @Nullable View parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    if (!matcher.matches()) {
      return null;
    }
    String base = matcher.group(2);
    return new View(TreeId.parse(matcher.group(1)), base == null ? null : TreeId.parse(base));
  }

  String getName() {
    return base == null ? tree.toString() : tree + "-" + base;
  }

  Node toNode() {
    return new Node(
        Node.Type.DIRECTORY,
        PathHash.ROOT,
        tree.digest(),
        base == null ? null : base.digest(),
        Long.MAX_VALUE,
        Node.ROOT_ID);
  }
}
