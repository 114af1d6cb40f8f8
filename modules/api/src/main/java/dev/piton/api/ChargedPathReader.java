package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import java.util.function.Function;

/**
 * Reads the paths of one request, and bounds and charges them while it does, because a short path
 * takes 30 times its encoded size in memory. Not thread-safe.
 */
final class ChargedPathReader implements Function<Decoder, RepositoryPath> {
  /**
   * The heap size of a path without its text, which the reservation for the request's body covers.
   */
  private static final int PATH_BYTES = 80;

  private static final int PATHS_PER_CHARGE = 256;

  private final String parameter;
  private int pathCount;

  ChargedPathReader(String parameter) {
    this.parameter = parameter;
  }

  @Override
  public RepositoryPath apply(Decoder decoder) {
    Limits.checkLimit(parameter, ++pathCount, Limits.MAX_FETCH_PATH_COUNT);
    if (pathCount % PATHS_PER_CHARGE == 0) {
      RequestContext.getCurrent().holdMemory((long) PATH_BYTES * pathCount);
    }
    return decoder.readPath();
  }
}
