package dev.piton.query.rename;

import static java.util.Objects.requireNonNull;

import dev.piton.model.BlobRef;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the {@link RenameDetector} on the differences between two trees. */
public final class TreeRenames {
  /** Supplies blob content. */
  @FunctionalInterface
  public interface BlobSource {
    /** The reader is called in {@code order}, possibly skipping some values. */
    Function<BlobRef, byte[]> openReader(Stream<@Nullable TreeValue> order);
  }

  private TreeRenames() {}

  /** Returns new paths by old path, for the pairs of {@link RenameDetector#detectRenames}. */
  public static Map<RepositoryPath, RepositoryPath> detectRenames(
      List<Difference> differences, BlobSource content) {
    return locateFiles(differences, _ -> true, content).paths();
  }

  /** Also returns the {@code isRequired} sources for which the detector has no answer. */
  public static FileLocations locateFiles(
      List<Difference> differences, Predicate<RepositoryPath> isRequired, BlobSource content) {
    Map<RepositoryPath, TreeValue.File> values = new HashMap<>();
    List<RenameDetector.File> deleted = new ArrayList<>();
    List<RenameDetector.File> added = new ArrayList<>();
    for (Difference change : differences) {
      TreeValue value =
          change.oldValue() == null
              ? change.newValue()
              : change.newValue() == null ? change.oldValue() : null;
      if (value instanceof TreeValue.File file) {
        values.put(change.path(), file);
        (change.oldValue() == null ? added : deleted)
            .add(
                new RenameDetector.File(
                    change.path(),
                    file.blob().id(),
                    file.sizeBytes(),
                    file.mode() == FileMode.SYMLINK));
      }
    }
    return RenameDetector.locateFiles(
        deleted,
        added,
        isRequired,
        order -> {
          Function<BlobRef, byte[]> reader =
              content.openReader(
                  order.stream().<@Nullable TreeValue>map(file -> values.get(file.path())));
          return file -> reader.apply(requireNonNull(values.get(file.path())).blob());
        });
  }
}
