package dev.piton.sim.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.sim.history.ContentDigest;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;

/** A multiset of receipts, as a count and a sum of hashes, in constant memory. Thread-safe. */
final class AcknowledgedLands {
  private final LongAdder receiptCount = new LongAdder();
  private final LongAdder hashSum = new LongAdder();

  void addReceipt(String receipt) {
    receiptCount.increment();
    hashSum.add(ContentDigest.hashContent(receipt.getBytes(UTF_8)));
  }

  long getReceiptCount() {
    return receiptCount.sum();
  }

  /** Throws unless main has each receipt recorded here exactly once, and no other. */
  void checkMain(LandTarget target) throws IOException, InterruptedException {
    AcknowledgedLands found = new AcknowledgedLands();
    target.visitReceipts(found::addReceipt);
    if (found.getReceiptCount() != getReceiptCount() || found.hashSum.sum() != hashSum.sum()) {
      throw new IOException(
          "main differs from the acknowledged lands: found_count=%d, acknowledged_count=%d"
              .formatted(found.getReceiptCount(), getReceiptCount()));
    }
  }
}
