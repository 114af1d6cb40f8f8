package dev.piton.git;

import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.GitNames;
import java.io.IOException;
import java.io.InputStream;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.eclipse.jgit.attributes.Attribute;
import org.eclipse.jgit.attributes.AttributesNode;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectLoader;

/**
 * Counts the {@link Omission}s of one import: the repository's refs, the imported commits, and the
 * distinct paths that they write. Thread-safe.
 */
final class OmissionCounter {
  private static final Set<String> CONVERSION_ATTRIBUTES =
      Set.of(
          "eol",
          "text",
          "crlf",
          "filter",
          "ident",
          "working-tree-encoding",
          "export-ignore",
          "export-subst");

  private final GitSource git;
  private final Map<Omission, Long> counts = new EnumMap<>(Omission.class);
  private final Set<Map.Entry<Omission, RepositoryPath>> countedPaths = new HashSet<>();

  OmissionCounter(GitSource git) {
    this.git = git;
  }

  void countRefs(Set<String> importedRefs) throws IOException {
    addCount(Omission.BRANCHES, git.countRefs(Constants.R_HEADS, importedRefs));
    addCount(Omission.NOTES_REFS, git.countRefs(Constants.R_NOTES, importedRefs));
  }

  void countCommit(GitCommit commit) {
    addCount(Omission.MERGES, commit.parents().size() > 1 ? 1 : 0);
    addCount(Omission.SIGNATURES, commit.isSigned() ? 1 : 0);
    addCount(Omission.COMMIT_HEADERS, commit.hasLostHeader() ? 1 : 0);
  }

  void countFile(RepositoryPath path, GitFile file, boolean isLfsPointer) throws IOException {
    if (file.mode() == FileMode.SUBMODULE) {
      addPath(Omission.SUBMODULES, path);
    } else if (isLfsPointer) {
      addPath(Omission.LFS_POINTERS, path);
    } else if (file.isRegularFile()
        && path.getName().equals(Constants.DOT_GIT_ATTRIBUTES)
        && hasConversionAttribute(git.openBlob(file.id()))) {
      addPath(Omission.ATTRIBUTE_FILES, path);
    }
    if (GitNames.hasEscapedName(path)) {
      addPath(Omission.ESCAPED_PATHS, path);
    }
  }

  /** Returns the counts that are not zero, in declaration order. */
  synchronized Map<Omission, Long> getCounts() {
    return new EnumMap<>(counts);
  }

  synchronized void addPath(Omission omission, RepositoryPath path) {
    addCount(omission, countedPaths.add(Map.entry(omission, path)) ? 1 : 0);
  }

  synchronized void addCount(Omission omission, long count) {
    if (count > 0) {
      counts.merge(omission, count, Long::sum);
    }
  }

  private static boolean hasConversionAttribute(ObjectLoader blob) throws IOException {
    if (blob.getSize() > Limits.MAX_OBJECT_BYTES) {
      return false;
    }
    AttributesNode attributes = new AttributesNode();
    try (InputStream content = blob.openStream()) {
      attributes.parse(content);
    }
    return attributes.getRules().stream()
        .flatMap(rule -> rule.getAttributes().stream())
        .anyMatch(attribute ->
            CONVERSION_ATTRIBUTES.contains(attribute.getKey())
                && (attribute.getState() == Attribute.State.SET
                    || attribute.getState() == Attribute.State.CUSTOM));
  }
}
