package dev.piton.sim.check;

import dev.piton.sim.check.ModelFile.Blob;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.trace.ScriptedEdit;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The model's own reading of when a change is valid on its base. */
record ChangeRules(MainModel model) {
  /** Returns why the change is invalid, or null if it is valid. */
  @Nullable String findDefect(Merge merge) {
    long base = merge.baseSequence();
    Set<String> paths = merge.files().stream().map(ScriptedEdit::path).collect(Collectors.toSet());
    if (paths.size() < merge.files().size() || !paths.stream().allMatch(PathRules::isValid)) {
      return "a path is repeated or malformed";
    }
    Set<String> deleted =
        merge.files().stream()
            .filter(edit -> edit.action() == ScriptedEdit.Action.DELETE)
            .map(ScriptedEdit::path)
            .collect(Collectors.toSet());
    for (String path : paths) {
      boolean isFile = model.findFile(path, base) != null;
      if (deleted.contains(path)) {
        if (!isFile) {
          return "it deletes the absent path=" + path;
        }
      } else if (hasFileAncestor(path, paths, deleted, base)
          || (!isFile && keepsDirectory(path, deleted, base))) {
        return "it leaves a file and a directory at or above path=" + path;
      }
    }
    return merge.files().stream().allMatch(edit -> isUnchanged(edit, base))
        ? "it changes nothing"
        : null;
  }

  /** Returns why the change must not land at {@code sequence}, or null if nothing conflicts. */
  @Nullable String findMissedConflict(Merge merge, long sequence) {
    for (ScriptedEdit edit : merge.files()) {
      long conflict = model.findFirstConflict(edit.path(), merge.baseSequence());
      if (conflict < sequence && !isUnchanged(edit, merge.baseSequence())) {
        return "landed at sequence=%d over the change to path=%s at sequence=%d"
            .formatted(sequence, edit.path(), conflict);
      }
    }
    return null;
  }

  /**
   * Returns the first sequence after {@code base} that justifies a conflict on {@code path}. A
   * merge that listed the path but left it as it was may count as a touch.
   */
  long findFirstCause(String path, long base) {
    long conflict = model.findFirstConflict(path, base);
    return model.getLandedMerges().subMap(base, false, conflict, true).entrySet().stream()
        .filter(
            landed -> landed.getValue().files().stream().anyMatch(edit -> edit.path().equals(path)))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(conflict);
  }

  /** Whether the edit writes what the base has already. Such a file need not count as touched. */
  boolean isUnchanged(ScriptedEdit edit, long base) {
    Blob after = model.applyEdit(edit, base);
    return after != null && after.hasSameState(model.findFile(edit.path(), base));
  }

  private boolean hasFileAncestor(String path, Set<String> paths, Set<String> deleted, long base) {
    return PathRules.listAncestors(path).stream()
        .filter(ancestor -> !deleted.contains(ancestor))
        .anyMatch(ancestor -> paths.contains(ancestor) || model.findFile(ancestor, base) != null);
  }

  private boolean keepsDirectory(String path, Set<String> deleted, long base) {
    long entryCount = model.summarize(path, base).entryCount();
    return entryCount > 0
        && entryCount > deleted.stream().filter(other -> other.startsWith(path + "/")).count();
  }
}
