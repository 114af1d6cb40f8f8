package dev.piton.pack;

import dev.piton.model.Digest;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One index with its packs, which are in the same directory. It holds no file open. Thread-safe.
 */
public final class PackSet {
  private final Path indexFile;
  private final PackIndex index;
  private final List<Pack> packs;
  private final FrameCache cache;

  private PackSet(Path indexFile, PackIndex index, List<Pack> packs, FrameCache cache) {
    this.indexFile = indexFile;
    this.index = index;
    this.packs = packs;
    this.cache = cache;
  }

  /** Reads and verifies the footers only. */
  public static PackSet open(Path indexFile, FrameCache cache) throws IOException {
    PackIndex index = PackIndex.open(indexFile);
    List<Pack> packs = new ArrayList<>();
    for (PackIndex.PackName name : index.getPacks()) {
      packs.add(Pack.open(indexFile.resolveSibling(name.fileName()), name.footerDigest()));
    }
    return new PackSet(indexFile, index, packs, cache);
  }

  /** Returns the verified object, or null if these packs certainly lack it. */
  public @Nullable StoredObject findObject(ObjectId id) throws IOException {
    long prefix = id.digest().word0();
    for (PackIndex.Entry entry : index.findEntries(prefix)) {
      PackFiles.checkIntact(entry.packIndex() < packs.size(), indexFile, "entry");
      Pack pack = packs.get(entry.packIndex());
      if (pack.getFrame(entry.frameIndex()).kind() == id.kind()) {
        byte[] content = cache.getFrame(pack, entry.frameIndex()).copyContent(entry.position());
        StoredObject object = StoredObject.create(id.kind(), content);
        if (object.id().equals(id)) {
          return object;
        }
        // Otherwise another object has the same prefix.
        PackFiles.checkIntact(object.id().digest().word0() == prefix, indexFile, "entry");
      }
    }
    return null;
  }

  /**
   * Reads every frame from its file, checks that the index has exactly their objects, and passes
   * each id to {@code sink} in the order of writing.
   */
  public void verifyObjects(Consumer<ObjectId> sink) throws IOException {
    long objectCount = 0;
    for (int packIndex = 0; packIndex < packs.size(); packIndex++) {
      Pack pack = packs.get(packIndex);
      for (int frameIndex = 0; frameIndex < pack.getFrameCount(); frameIndex++) {
        Frame frame = pack.readFrame(frameIndex);
        for (int position = 0; position < frame.getObjectCount(); position++) {
          Digest digest = Digest.compute(frame.copyContent(position));
          var expected = new PackIndex.Entry(digest.word0(), packIndex, frameIndex, position);
          PackFiles.checkIntact(
              index.findEntries(digest.word0()).contains(expected), indexFile, "entry");
          sink.accept(pack.getFrame(frameIndex).kind().createId(digest));
        }
        objectCount += frame.getObjectCount();
      }
    }
    PackFiles.checkIntact(objectCount == index.getEntryCount(), indexFile, "entry count");
  }
}
