package dev.piton.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The position of a changeset that has landed off main, as its extensions record it.
 *
 * @param position the number of its ancestors, which on main is the sequence
 * @param depth the number of changesets after main up to this one, at least 1
 * @param ancestors those off main at the distances 1, 2, 4 and so on, so that a search or a read of
 *     the whole branch takes a logarithmic number of steps
 */
public record BranchLink(long position, int depth, List<ChangesetId> ancestors) {
  /** Names the branch on which a changeset landed, or for which a draft was made. */
  public static final String BRANCH_KEY = "branch";

  /** Marks a draft whose branch no request named, for it or for a draft below it. */
  public static final String INHERITED_KEY = "inherited";

  static final String POSITION_KEY = "position";
  private static final String DEPTH_KEY = "depth";
  private static final String ANCESTORS_KEY = "ancestors";
  private static final int ID_LENGTH = 2 * Digest.SIZE_BYTES;

  /** {@code changeset} must be {@linkplain Changeset#isOnBranch on a branch}. */
  public static BranchLink of(Changeset changeset) {
    Map<String, String> extensions = changeset.description().extensions();
    String ids = requireNonNull(extensions.get(ANCESTORS_KEY));
    return new BranchLink(
        changeset.getPosition(),
        Integer.parseInt(requireNonNull(extensions.get(DEPTH_KEY))),
        IntStream.range(0, ids.length() / ID_LENGTH)
            .mapToObj(index ->
                ChangesetId.parse(ids.substring(index * ID_LENGTH, (index + 1) * ID_LENGTH)))
            .toList());
  }

  /** Returns the link of a child of the landed {@code parentId}. TOO_LARGE past the limit. */
  public static BranchLink ofChild(ChangesetId parentId, Function<ChangesetId, Changeset> reader) {
    Changeset parent = reader.apply(parentId);
    int depth = parent.isOnMain() ? 1 : of(parent).depth + 1;
    Limits.checkLimit("branch changeset count", depth, Limits.MAX_BRANCH_LENGTH);
    List<ChangesetId> ancestors = new ArrayList<>();
    for (int level = 0; (1 << level) < depth; level++) {
      ancestors.add(
          level == 0 ? parentId : of(reader.apply(ancestors.getLast())).ancestors.get(level - 1));
    }
    return new BranchLink(parent.getPosition() + 1, depth, ancestors);
  }

  /** Returns whether the landed {@code id} is the landed {@code tip} or an ancestor of it. */
  public static boolean isAncestor(
      ChangesetId id, ChangesetId tip, Function<ChangesetId, Changeset> reader) {
    Changeset changeset = reader.apply(id);
    Changeset current = reader.apply(tip);
    if (changeset.isOnMain()) {
      return changeset.getPosition()
          <= (current.isOnMain() ? current.getPosition() : of(current).getForkSequence());
    }
    ChangesetId currentId = tip;
    while (current.isOnBranch() && current.getPosition() > changeset.getPosition()) {
      List<ChangesetId> ancestors = of(current).ancestors;
      long distance = current.getPosition() - changeset.getPosition();
      int level = Long.SIZE - 1 - Long.numberOfLeadingZeros(distance);
      if (level >= ancestors.size()) {
        return false;
      }
      currentId = ancestors.get(level);
      current = reader.apply(currentId);
    }
    return currentId.equals(id);
  }

  public static boolean isInherited(Changeset draft) {
    return draft.description().extensions().containsKey(INHERITED_KEY);
  }

  /** Returns the sequence of the last ancestor on main. */
  public long getForkSequence() {
    return position - depth;
  }

  /** Returns {@code extensions} with this link, and with {@code branch} unless that is null. */
  public Map<String, String> addTo(Map<String, String> extensions, @Nullable String branch) {
    Map<String, String> result = new HashMap<>(extensions);
    result.put(POSITION_KEY, Long.toString(position));
    result.put(DEPTH_KEY, Integer.toString(depth));
    result.put(
        ANCESTORS_KEY, ancestors.stream().map(ChangesetId::toString).collect(Collectors.joining()));
    result.compute(BRANCH_KEY, (_, _) -> branch);
    return result;
  }
}
