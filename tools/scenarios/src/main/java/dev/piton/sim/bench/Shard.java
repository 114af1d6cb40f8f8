package dev.piton.sim.bench;

import dev.piton.model.PitonException;

/** The position of one benchmark process among {@code count} that load the same cluster. */
public record Shard(int index, int count) {
  public static final Shard ONLY = new Shard(0, 1);

  /** Parses {@code INDEX/COUNT}. */
  public static Shard parse(String text) {
    if (text.matches("[0-9]{1,4}/[0-9]{1,4}")) {
      int slashIndex = text.indexOf('/');
      Shard shard =
          new Shard(
              Integer.parseInt(text.substring(0, slashIndex)),
              Integer.parseInt(text.substring(slashIndex + 1)));
      if (shard.index < shard.count) {
        return shard;
      }
    }
    throw PitonException.invalidRequest(
        "shard=" + PitonException.quoteValue(text) + " is not INDEX/COUNT with INDEX < COUNT");
  }

  boolean ownsPage(long pageIndex) {
    return pageIndex % count == index;
  }
}
