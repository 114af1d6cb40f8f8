package dev.piton.api.query;

import dev.piton.api.FileEdit;
import dev.piton.model.ChangesetId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One file with which a rebase resolves a conflict.
 *
 * @param draft the conflicting draft of the stack; null for the first one
 */
public record Resolution(@Nullable ChangesetId draft, FileEdit edit) {
  public static List<Resolution> ofEdits(@Nullable ChangesetId draft, List<FileEdit> edits) {
    return edits.stream().map(edit -> new Resolution(draft, edit)).toList();
  }
}
