package dev.piton.sim.run;

import dev.piton.api.Blobs;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.sim.history.HistoryRecord.Audit;
import dev.piton.sim.history.HistoryRecord.MainEntry;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Reads main back after a replay, for the checks of durability and of unknown outcomes. */
public final class MainAudit {
  private static final int PAGE_SIZE = 1000;
  private static final int MAX_AUDITED_PATH_COUNT = 2000;

  private MainAudit() {}

  /**
   * Records every changeset after {@code afterSequence}, and reads the files that the last of them
   * wrote. If main stays unavailable it records nothing, and the report fails the run.
   */
  public static void auditMain(Repository repository, HistoryWriter history, long afterSequence)
      throws InterruptedException {
    try {
      Tasks.retryTransient(() -> readMainBack(repository, history, afterSequence));
    } catch (PitonException e) {
      if (!e.getCode().isTransient()) {
        throw e;
      }
    }
  }

  /**
   * Throws unless all {@code stores} serve the same main. A store that has diverged serves none, so
   * clients that fail over would not show it. If no store serves main, the report fails the run.
   */
  public static void compareStores(Map<String, ? extends Repository> stores)
      throws IOException, InterruptedException {
    Map<String, Tip> tips = new ConcurrentSkipListMap<>();
    Tasks.runAll(
        stores.entrySet(),
        store -> {
          try {
            tips.put(store.getKey(), Tasks.retryTransient(store.getValue()::readMain));
          } catch (PitonException e) {
            if (!e.getCode().isTransient()) {
              throw e;
            }
          }
        });
    if (tips.isEmpty()) {
      return;
    } else if (tips.size() < stores.size()) {
      throw new IOException(
          "of stores=%s, only %s serve main".formatted(stores.keySet(), tips.keySet()));
    }
    // A land whose outcome was unknown may still commit.
    long sequence = tips.values().stream().mapToLong(Tip::sequence).max().orElseThrow();
    Map<String, ChangesetId> ids = new TreeMap<>();
    for (var store : stores.entrySet()) {
      try {
        ids.put(
            store.getKey(), Tasks.retryTransient(() -> store.getValue().resolveSequence(sequence)));
      } catch (PitonException e) {
        throw new IOException(
            "store=%s lacks sequence=%d of main".formatted(store.getKey(), sequence), e);
      }
    }
    if (Set.copyOf(ids.values()).size() > 1) {
      throw new IOException("main differs at sequence=%d: changesets=%s".formatted(sequence, ids));
    }
  }

  private static Tip readMainBack(Repository repository, HistoryWriter history, long afterSequence)
      throws InterruptedException {
    long startMicros = RunClock.readMicros();
    Tip tip = repository.readMain();
    Set<String> paths = new HashSet<>();
    for (long through = tip.sequence(); through > afterSequence; through -= PAGE_SIZE) {
      List<HistoryEntry> entries =
          repository.readHistory(
              new HistoryQuery(
                  List.of(RepositoryPath.ROOT),
                  Math.max(afterSequence, through - PAGE_SIZE),
                  through,
                  true,
                  PAGE_SIZE));
      List<StoredObject> objects =
          repository.readObjects(entries.stream().map(HistoryEntry::changeset).toList());
      for (int index = 0; index < entries.size(); index++) {
        Changeset changeset = Changeset.decode(objects.get(index));
        history.writeRecord(
            new MainEntry(
                entries.get(index).sequence(),
                entries.get(index).changeset().toString(),
                Objects.toString(changeset.parent(), null),
                Blobs.readText(repository, changeset.description().message())));
        if (paths.size() < MAX_AUDITED_PATH_COUNT) {
          changeset
              .files()
              .iterateFiles(repository::readObject)
              .forEachRemaining(change -> paths.add(change.path().toString()));
        }
      }
    }
    history.writeRecord(new Audit(startMicros, tip.sequence()));
    JobRunner runner = new JobRunner(history, new SdkReadExecutor(), "");
    SimulatedHost auditor = new SimulatedHost(-1, repository, null);
    auditor.observeSequence(tip.sequence());
    Tasks.runAll(
        paths,
        path ->
            runner.runJob(
                auditor,
                new TraceEvent.Read(0, -1, Operation.CAT, List.of(path), 0, null),
                Phase.AUDIT,
                RunClock.readMicros()));
    return tip;
  }
}
