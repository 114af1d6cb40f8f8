package dev.piton.cli.read;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.piton.api.Deadline;
import dev.piton.query.read.Interruptions;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Matches text of any length in slices. RE2/J cannot be interrupted, and a virtual thread is not
 * preempted, so the text itself reports progress and yields as it is read. Not thread-safe.
 */
final class PacedPattern {
  /** A character takes up to 2,500 steps. */
  private static final int CHECK_CHAR_COUNT = 1024;

  private static final Duration SLICE = Duration.ofMillis(10);

  /** A yield alone does not let the threads run that I/O has woken. */
  private static final long PAUSE_NANOS = 100_000;

  private final Pattern pattern;
  private final Runnable progressListener;
  private int uncheckedCount;
  private Deadline sliceEnd = Deadline.after(SLICE);

  /** {@code progressListener} may throw to end the search. */
  PacedPattern(Pattern pattern, Runnable progressListener) {
    this.pattern = pattern;
    this.progressListener = progressListener;
  }

  boolean hasMatch(String text) {
    return createMatcher(text).find();
  }

  /** Only for a literal, since each search for another pattern may read to the end. */
  long countMatches(String text) {
    long matchCount = 0;
    for (Matcher matcher = createMatcher(text); matcher.find(); ) {
      matchCount++;
    }
    return matchCount;
  }

  private Matcher createMatcher(String text) {
    if (text.length() <= CHECK_CHAR_COUNT) {
      recordRead(text.length() + 1);
      return pattern.matcher(text);
    }
    return pattern.matcher(
        new CharSequence() {
          @Override
          public int length() {
            return text.length();
          }

          @Override
          public char charAt(int index) {
            recordRead(1);
            return text.charAt(index);
          }

          @Override
          public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
          }

          @Override
          public String toString() {
            return text;
          }
        });
  }

  private void recordRead(int charCount) {
    uncheckedCount += charCount;
    if (uncheckedCount >= CHECK_CHAR_COUNT) {
      uncheckedCount = 0;
      if (sliceEnd.isExpired()) {
        progressListener.run();
        Interruptions.yieldOrCancel("a search of the log");
        if (Thread.currentThread().isVirtual()) {
          LockSupport.parkNanos(PAUSE_NANOS);
        }
        sliceEnd = Deadline.after(SLICE);
      }
    }
  }
}
