package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import java.util.List;
import java.util.function.Function;

/** One part of a fetch. A client lists what it wants, and never the objects that it has. */
public sealed interface Want {
  /** How far a walk continues at a selected path. */
  enum Depth {
    /** Stops at the path's entry. */
    PATH,
    /** Also reads a selected directory's own tree and shards. */
    CHILDREN,
    /** Also reads every tree beneath a selected directory. */
    TREES,
    /** Also reads every blob, manifest and chunk at or beneath the path. */
    CONTENT;

    public boolean isRecursive() {
      return this == TREES || this == CONTENT;
    }
  }

  /** One object. */
  record Single(ObjectId id) implements Want {}

  /**
   * The trees along {@code paths} and what {@code depth} adds. {@code root} is a changeset or a
   * tree.
   */
  record Walk(ObjectId root, PathSelection paths, Depth depth) implements Want {
    public Walk {
      if (!(root instanceof ChangesetId || root instanceof TreeId)) {
        throw PitonException.invalidRequest(
            "a walk starts at a changeset or a tree, not at " + root.describe());
      }
    }
  }

  default void writeTo(Encoder encoder) {
    switch (this) {
      case Single single -> encoder.writeObjectId(single.id()).writeByte(0);
      case Walk walk ->
          encoder
              .writeObjectId(walk.root())
              .writeByte(
                  switch (walk.depth()) {
                    case PATH -> 1;
                    case CHILDREN -> 2;
                    case TREES -> 3;
                    case CONTENT -> 4;
                  })
              .writeList(walk.paths().toPaths(), (path, output) -> output.writePath(path));
    }
  }

  /** Reads the wants of one fetch. Their paths are counted together. */
  static List<Want> readWants(Decoder decoder) {
    ChargedPathReader pathReader = new ChargedPathReader("fetch path count");
    return decoder.readList(input -> readWant(input, pathReader));
  }

  private static Want readWant(Decoder decoder, Function<Decoder, RepositoryPath> pathReader) {
    ObjectId id = decoder.readObjectId();
    int depthCode = decoder.readByte();
    Decoder.check(depthCode <= Depth.values().length, "a want has an unknown depth");
    return depthCode == 0
        ? new Single(id)
        : new Walk(
            id, PathSelection.of(decoder.readList(pathReader)), Depth.values()[depthCode - 1]);
  }
}
