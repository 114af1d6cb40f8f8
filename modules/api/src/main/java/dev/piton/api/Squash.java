package dev.piton.api;

import static java.util.Objects.requireNonNullElse;

import dev.piton.model.Changeset;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Combines consecutive drafts into the edits of one, for a squashed land and an amendment. Not
 * thread-safe.
 */
public final class Squash {
  private final Function<RepositoryPath, @Nullable TreeValue> baseValues;
  private final Map<RepositoryPath, FileEdit> edits = new HashMap<>();

  /** For each path of {@link #edits}, the file of the base from which its content derives. */
  private final Map<RepositoryPath, Optional<RepositoryPath>> origins = new HashMap<>();

  /** {@code baseValues} reads the parent of the lowest draft. */
  public Squash(Function<RepositoryPath, @Nullable TreeValue> baseValues) {
    this.baseValues = baseValues;
  }

  public Squash addDraft(Changeset draft, Function<ObjectId, StoredObject> reader) {
    List<FileEdit> draftEdits = new ArrayList<>();
    draft
        .files()
        .iterateFiles(reader)
        .forEachRemaining(file ->
            draftEdits.add(
                FileEdit.of(
                    file.path(),
                    file.value(),
                    file.copySource() == null ? null : file.copySource().path())));
    addEdits(draftEdits);
    if (Lineage.findReverted(draft) != null) {
      // A revert copies only what it renames, so the file that it writes at a source is another.
      Set<RepositoryPath> sources = new HashSet<>();
      for (FileEdit edit : draftEdits) {
        if (edit instanceof FileEdit.Write write && write.copyFrom() != null) {
          sources.add(write.copyFrom());
        }
      }
      for (FileEdit edit : draftEdits) {
        if (edit instanceof FileEdit.Write write
            && write.copyFrom() == null
            && sources.contains(write.path())) {
          origins.put(write.path(), Optional.empty());
        }
      }
    }
    return this;
  }

  /** Adds the edits of the next draft, whose copy sources refer to the result so far. */
  public Squash addEdits(List<FileEdit> draftEdits) {
    Map<RepositoryPath, Optional<RepositoryPath>> newOrigins = new HashMap<>();
    for (FileEdit edit : draftEdits) {
      edits.put(edit.path(), edit);
      newOrigins.put(
          edit.path(),
          edit instanceof FileEdit.Write write
              ? findOrigin(requireNonNullElse(write.copyFrom(), write.path()))
              : Optional.empty());
    }
    origins.putAll(newOrigins);
    return this;
  }

  private Optional<RepositoryPath> findOrigin(RepositoryPath path) {
    return origins.getOrDefault(path, Optional.of(path));
  }

  /** Returns whether a new file has replaced one of the base, which no copy source can record. */
  public boolean hasCollision() {
    return edits.values().stream()
        .anyMatch(edit ->
            edit instanceof FileEdit.Write
                && isFile(baseValues.apply(edit.path()))
                && findOrigin(edit.path()).map(baseValues).isEmpty());
  }

  /** Omits each file that one draft added and a later one deleted. */
  public List<FileEdit> listEdits() {
    List<FileEdit> result = new ArrayList<>();
    for (FileEdit edit : edits.values()) {
      RepositoryPath path = edit.path();
      if (edit instanceof FileEdit.Write write) {
        RepositoryPath source =
            findOrigin(path)
                .filter(origin ->
                    !origin.equals(path) && baseValues.apply(origin) instanceof TreeValue.File)
                .orElse(null);
        result.add(new FileEdit.Write(path, write.content(), write.mode(), source));
      } else if (isFile(baseValues.apply(path))) {
        result.add(edit);
      }
    }
    return result;
  }

  private static boolean isFile(@Nullable TreeValue value) {
    return value != null && !(value instanceof TreeValue.Directory);
  }
}
