package dev.piton.sim.check;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.sim.check.ModelFile.Blob;
import dev.piton.sim.history.ContentDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The totals of a path for a job that reads one tenth of its files. Large jobs name the same few
 * hundred directories, so each directory and sample gets a timeline when it is first asked for. Not
 * thread-safe.
 */
final class SampleModel {
  /** About 40 bytes each. */
  private static final long MAX_CACHED_TOUCH_COUNT = 8_000_000;

  private record Key(String path, int sample) {}

  private record Touch(long sequence, PathTotals difference) {}

  private final MainModel model;
  private final GitHistory git;
  private final Cache<Key, PathTimeline> timelines =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_TOUCH_COUNT)
          .weigher((Key _, PathTimeline timeline) -> timeline.getTouchCount() + 10)
          .build();
  private @Nullable NavigableSet<String> touchedFiles;

  SampleModel(MainModel model, GitHistory git) {
    this.model = model;
    this.git = git;
  }

  PathTotals summarize(String path, int sample, long sequence) {
    Key key = new Key(path, sample);
    return sequence < model.getOrigin()
        ? summarizeImported(key, sequence)
        : timelines.get(key, this::buildTimeline).getDifference(sequence);
  }

  private PathTimeline buildTimeline(Key key) {
    List<Touch> touches = new ArrayList<>();
    touches.add(new Touch(model.getOrigin(), summarizeImported(key, model.getOrigin())));
    for (String file : listTouchedFiles(key.path())) {
      PathTotals before = summarizeFile(file, model.findFile(file, model.getOrigin()), key);
      for (long sequence : model.getFileTouches(file)) {
        PathTotals after = summarizeFile(file, model.findFile(file, sequence), key);
        if (!after.equals(before)) {
          touches.add(new Touch(sequence, after.minus(before)));
        }
        before = after;
      }
    }
    touches.sort(Comparator.comparingLong(Touch::sequence));
    PathTimeline timeline = new PathTimeline();
    touches.forEach(touch -> timeline.addTouch(touch.sequence(), touch.difference()));
    return timeline;
  }

  private List<String> listTouchedFiles(String path) {
    if (touchedFiles == null) {
      touchedFiles = new TreeSet<>(model.getTouchedFiles());
    }
    // '0' is the character after '/'.
    List<String> files =
        new ArrayList<>(
            path.isEmpty() ? touchedFiles : touchedFiles.subSet(path + "/", path + "0"));
    if (touchedFiles.contains(path)) {
      files.add(path);
    }
    return files;
  }

  private PathTotals summarizeImported(Key key, long sequence) {
    PathTotals[] totals = {PathTotals.EMPTY};
    git.visitFiles(
        key.path(),
        sequence,
        (path, file) -> totals[0] = totals[0].plus(summarizeFile(path, file, key)));
    return totals[0];
  }

  private static PathTotals summarizeFile(String path, @Nullable ModelFile file, Key key) {
    return file instanceof Blob && !ContentDigest.isInSample(path, key.sample())
        ? new PathTotals(ContentDigest.hashName(path), 1, 1)
        : ModelFile.summarize(path, file);
  }
}
