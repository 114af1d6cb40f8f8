package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord.Audit;
import dev.piton.sim.history.HistoryRecord.MainEntry;
import dev.piton.sim.history.HistoryRecord.Watch;
import dev.piton.sim.history.HistoryRecord.WatchEvent;
import dev.piton.sim.history.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@link Promise#COMPLETE_WATCH}: over all its connections, a watch delivers exactly the changesets
 * of main that touched its paths, once each and in order. A heartbeat passes none of them.
 */
record CompleteWatchValidator(
    HistoryIndex index, MainModel model, long clockErrorMicros, Violations violations)
    implements Validator {
  @Override
  public void checkWatch(Watch watch) {
    String error = findError(watch);
    if (error != null) {
      violations.add(Promise.COMPLETE_WATCH, watch, error);
    }
  }

  private @Nullable String findError(Watch watch) {
    List<String> paths = PathRules.removeOverlaps(watch.paths());
    long expected = findNextEvent(paths, watch.afterSequence());
    Audit audit = index.getLastAudit();
    for (WatchEvent event : watch.events()) {
      long sequence = event.sequence();
      if (audit != null && sequence > audit.tipSequence()) {
        // On another machine a watch may outlast the audit; the model does not reach that far.
        return event.atMicros() + clockErrorMicros < audit.startMicros()
            ? "got sequence=%d, but main later ends at sequence=%d"
                .formatted(sequence, audit.tipSequence())
            : null;
      }
      if (!model.isKnown(sequence)) {
        return null;
      }
      if (event.changeset() == null ? sequence >= expected : sequence > expected) {
        return "reached sequence=%d, and skipped sequence=%d".formatted(sequence, expected);
      }
      if (event.changeset() == null) {
        continue;
      }
      if (sequence < expected) {
        return "sequence=" + sequence + " is repeated, out of order or touches none of the paths";
      }
      MainEntry entry = index.getAuditedMain().get(sequence);
      if (entry != null && !entry.changeset().equals(event.changeset())) {
        return "got changeset=%s at sequence=%d; expected %s"
            .formatted(event.changeset(), sequence, entry.changeset());
      }
      expected = findNextEvent(paths, sequence);
    }
    Outcome outcome = watch.call().outcome();
    boolean isValid = paths.stream().allMatch(path -> path.isEmpty() || PathRules.isValid(path));
    return outcome != Outcome.OK && outcome.hasResult() && isValid
        ? "a valid watch was rejected: " + watch.call().error()
        : null;
  }

  /** A watch of the root also gets an imported commit that touches no file. */
  private long findNextEvent(List<String> paths, long afterSequence) {
    return paths.stream()
        .mapToLong(
            path -> path.isEmpty() ? afterSequence + 1 : model.findNextTouch(path, afterSequence))
        .min()
        .orElseThrow();
  }
}
