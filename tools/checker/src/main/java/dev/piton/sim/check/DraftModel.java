package dev.piton.sim.check;

import dev.piton.sim.check.ModelFile.Blob;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.history.HistoryRecord.DraftRead;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.trace.ScriptedEdit;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Computes a draft's files: main at the stack's base, overlaid with the edits up to that draft. */
record DraftModel(HistoryIndex index, MainModel model) {
  /** Returns how the checkout differs from its draft, or null if it does not. */
  @Nullable String findError(DraftRead read) {
    Merge stack = index.findStack(read.key());
    if (stack == null || read.draftIndex() >= stack.drafts().size()) {
      return "no merge of these histories created the draft";
    }
    long base = stack.baseSequence();
    if (!model.isKnown(base)) {
      return null;
    }
    List<String> paths = PathRules.removeOverlaps(read.paths());
    PathTotals expected = PathTotals.EMPTY;
    for (String path : paths) {
      expected = expected.plus(model.summarize(path, base));
    }
    Map<String, List<ScriptedEdit>> editsByPath =
        stack.drafts().subList(0, read.draftIndex() + 1).stream()
            .flatMap(draft -> draft.files().stream())
            .collect(Collectors.groupingBy(ScriptedEdit::path));
    for (Map.Entry<String, List<ScriptedEdit>> edits : editsByPath.entrySet()) {
      String path = edits.getKey();
      if (paths.contains(path)
          || PathRules.listAncestors(path).stream().anyMatch(paths::contains)) {
        expected =
            expected
                .plus(summarizeEdits(edits.getValue(), base))
                .minus(ModelFile.summarize(path, model.findFile(path, base)));
      }
    }
    return expected.describeDifference(read.digest(), read.fileCount());
  }

  /** The first of {@code edits} applies to the base. Any later one is an edit of its result. */
  private PathTotals summarizeEdits(List<ScriptedEdit> edits, long base) {
    Blob first = model.applyEdit(edits.getFirst(), base);
    if (first == null) {
      return PathTotals.EMPTY;
    }
    byte[] content = model.readContent(first);
    for (ScriptedEdit edit : edits.subList(1, edits.size())) {
      content = edit.applyTo(content);
    }
    long contentHash = ContentDigest.hashContent(content);
    return new PathTotals(
        ContentDigest.hashFile(edits.getFirst().path(), first.mode(), contentHash), 1, 1);
  }
}
