package dev.piton.sim.history;

import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Replacement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When each host was replaced. Not thread-safe. */
public final class Replacements {
  private static final long NEW_HOST_MICROS = 30_000_000;

  private final Map<Integer, List<Replacement>> replacementsByHost = new HashMap<>();

  public void addRecord(HistoryRecord record) {
    if (record instanceof Replacement replacement) {
      for (int host : replacement.hosts()) {
        replacementsByHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(replacement);
      }
    }
  }

  /** Whether the job was due between the start of a replacement and 30 s after its end. */
  public boolean isOnNewHost(Call call) {
    return replacementsByHost.getOrDefault(call.host(), List.of()).stream()
        .anyMatch(replacement ->
            call.dueMicros() > replacement.dueMicros()
                && call.dueMicros() < replacement.resumeMicros() + NEW_HOST_MICROS);
  }

  /** Whether the job's host lost its cache between {@code sinceMicros} and the job's end. */
  public boolean wasReplaced(Call call, long sinceMicros) {
    return replacementsByHost.getOrDefault(call.host(), List.of()).stream()
        .anyMatch(replacement ->
            replacement.readyMicros() >= sinceMicros
                && replacement.dueMicros() <= call.endMicros());
  }
}
