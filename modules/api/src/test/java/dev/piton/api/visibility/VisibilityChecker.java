package dev.piton.api.visibility;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** Checks each read against what clients knew when it began. */
final class VisibilityChecker {
  /** A read returned an older tip than a property allows. */
  static final class StaleReadError extends AssertionError {
    private static final long serialVersionUID = 1;

    StaleReadError(String message) {
      super(message);
    }
  }

  private final EventLoop loop;
  private final Scenario scenario;
  private final boolean isSymmetric;
  private final IntConsumer knowledgeListener;

  /** By region, the newest sequence that a client there can have seen. */
  private final long[] knownSequences;

  private final Map<SimulatedNode, Long> shownSequences = new HashMap<>();
  private long acknowledgedSequence;
  private long readCount;

  /** {@code knowledgeListener} gets a region as soon as its reads must include another batch. */
  VisibilityChecker(EventLoop loop, Scenario scenario, IntConsumer knowledgeListener) {
    this.loop = loop;
    this.scenario = scenario;
    this.knowledgeListener = knowledgeListener;
    isSymmetric = scenario.isSymmetric();
    knownSequences = new long[scenario.paths().size()];
  }

  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  long getReadCount() {
    return readCount;
  }

  /** Takes effect in every region at once, whatever the paths and the declaration. */
  void recordAcknowledgement(long sequence) {
    if (sequence > acknowledgedSequence) {
      acknowledgedSequence = sequence;
      for (int region = 0; region < knownSequences.length; region++) {
        knowledgeListener.accept(region);
      }
    }
  }

  /** Unless the paths are symmetric, this takes effect elsewhere once a client can get there. */
  void recordShownTip(SimulatedNode node, long sequence) {
    shownSequences.merge(node, sequence, Math::max);
    int source = node.getMachine().getRegion();
    if (sequence <= knownSequences[source]) {
      return;
    }
    recordKnowledge(source, sequence);
    for (int region = 0; region < knownSequences.length; region++) {
      int target = region;
      loop.scheduleTask(
          isSymmetric ? 0 : scenario.getMinDelayNanos(source, target),
          () -> recordKnowledge(target, sequence));
    }
  }

  /** Returns the callback for the sequence that the read returns. */
  LongConsumer beginRead(SimulatedNode node, boolean isHost) {
    long startNanos = loop.getNowNanos();
    long acknowledged = acknowledgedSequence;
    long shown = isHost ? shownSequences.getOrDefault(node, 0L) : 0;
    long known = scenario.isDeclarationTrue() ? knownSequences[node.getMachine().getRegion()] : 0;
    return sequence -> {
      if (sequence < Math.max(acknowledged, Math.max(shown, known))) {
        throw new StaleReadError(
            ("a read at node=%s from nanos=%d to %d returned sequence=%d, after acknowledged=%d,"
                    + " shownByHost=%d and seenByClients=%d, in %s")
                .formatted(
                    node,
                    startNanos,
                    loop.getNowNanos(),
                    sequence,
                    acknowledged,
                    shown,
                    known,
                    scenario));
      }
      readCount++;
      recordShownTip(node, sequence);
    };
  }

  private void recordKnowledge(int region, long sequence) {
    if (sequence > knownSequences[region]) {
      knownSequences[region] = sequence;
      knowledgeListener.accept(region);
    }
  }
}
