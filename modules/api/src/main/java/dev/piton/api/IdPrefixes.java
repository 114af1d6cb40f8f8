package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.PitonException;
import java.util.List;

/** Finds the changeset, on main or not, whose id starts with some digits. */
public final class IdPrefixes {
  /** Returns at least two ids if there are that many. It is linearizable. */
  public static final ServiceMethod<Revision.IdPrefix, List<ChangesetId>> FIND_CHANGESETS =
      new ServiceMethod<>(
          "changesets.find-by-prefix",
          ServiceCall.Kind.LOOKUP,
          new Codec<>(
              (prefix, encoder) -> encoder.writeString(prefix.digits()),
              decoder -> new Revision.IdPrefix(decoder.readString())),
          new Codec<>(
              (ids, encoder) ->
                  encoder.writeList(ids, (id, output) -> output.writeDigest(id.digest())),
              decoder -> decoder.readList(Decoder::readChangesetId)));

  private IdPrefixes() {}

  static ChangesetId resolvePrefix(Repository repository, Revision.IdPrefix prefix) {
    List<ChangesetId> ids = FIND_CHANGESETS.call(repository, prefix);
    if (ids.isEmpty()) {
      throw PitonException.notFound(
          "rev="
              + prefix
              + " starts no changeset's id; for a commit of Git, write git: and its full id");
    }
    if (ids.size() > 1) {
      throw PitonException.invalidRequest(
          "rev=%s is ambiguous: it starts %s and %s".formatted(prefix, ids.get(0), ids.get(1)));
    }
    return ids.getFirst();
  }
}
