package dev.piton.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.model.Digest;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Ref;
import org.eclipse.jgit.lib.Repository;

/**
 * What {@code git log} substitutes in a repository's history, and JGit ignores. Immutable.
 *
 * @param parents from {@code info/grafts}; none for a commit at the boundary of a shallow clone
 * @param replacements from {@code refs/replace/}
 * @param shallowCommits the boundary of a shallow clone
 */
record Grafts(
    Map<ObjectId, List<ObjectId>> parents,
    Map<ObjectId, ObjectId> replacements,
    Set<ObjectId> shallowCommits) {
  private static final String REPLACE_PREFIX = "refs/replace/";

  /** Git's limit on a chain of replacements. */
  private static final int MAX_REPLACEMENT_DEPTH = 5;

  static Grafts read(Repository repository) throws IOException {
    Map<ObjectId, List<ObjectId>> parents =
        readGraftFile(repository.getCommonDirectory().toPath().resolve("info/grafts"));
    Set<ObjectId> shallowCommits = repository.getObjectDatabase().getShallowCommits();
    shallowCommits.forEach(id -> parents.put(id, List.of()));
    Map<ObjectId, ObjectId> replacements = new HashMap<>();
    if (repository.getConfig().getBoolean("core", "useReplaceRefs", true)) {
      for (Ref ref : repository.getRefDatabase().getRefsByPrefix(REPLACE_PREFIX)) {
        String replacedId = ref.getName().substring(REPLACE_PREFIX.length());
        if (ObjectId.isId(replacedId) && ref.getObjectId() != null) {
          replacements.put(ObjectId.fromString(replacedId), ref.getObjectId());
        }
      }
    }
    return new Grafts(parents, replacements, shallowCommits);
  }

  /** Returns the object whose content stands for {@code id}. */
  AnyObjectId resolveObject(AnyObjectId id) throws IOException {
    AnyObjectId current = id;
    for (int depth = 0; depth < MAX_REPLACEMENT_DEPTH; depth++) {
      ObjectId replacement = replacements.get(current.toObjectId());
      if (replacement == null) {
        return current;
      }
      current = replacement;
    }
    throw new IOException(
        "object %s has a chain of %d or more replace refs"
            .formatted(id.name(), MAX_REPLACEMENT_DEPTH));
  }

  /** Identifies the replace refs, which decide what files a commit id has. Empty without any. */
  String computeReplacementsDigest() {
    String text =
        replacements.entrySet().stream()
            .map(entry -> entry.getKey().name() + entry.getValue().name())
            .sorted()
            .collect(Collectors.joining());
    return text.isEmpty() ? "" : Digest.compute(text.getBytes(ISO_8859_1)).toString();
  }

  boolean isGrafted(ObjectId commit) {
    return parents.containsKey(commit) || replacements.containsKey(commit);
  }

  /** Each line is a commit and then its parents. The first line for a commit counts. */
  private static Map<ObjectId, List<ObjectId>> readGraftFile(Path file) throws IOException {
    Map<ObjectId, List<ObjectId>> parents = new HashMap<>();
    for (String line :
        Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.<String>of()) {
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      List<String> fields = Arrays.asList(line.strip().split("\\s", -1));
      if (!fields.stream().allMatch(ObjectId::isId)) {
        throw new IOException(file + " has the malformed line " + PitonException.quoteValue(line));
      }
      List<ObjectId> ids = fields.stream().map(ObjectId::fromString).toList();
      parents.putIfAbsent(ids.getFirst(), ids.subList(1, ids.size()));
    }
    return parents;
  }
}
