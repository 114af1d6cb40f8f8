package dev.piton.pack;

import static java.util.Objects.requireNonNull;

import dev.piton.model.Digest;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One index with its packs. It holds no file open, and reads a pack's footer when it first needs
 * that pack. Thread-safe.
 */
public final class PackSet {
  public static final String INDEX_SUFFIX = ".index";
  public static final String PACK_SUFFIX = ".pack";

  private final Path indexFile;
  private final PackIndex index;
  private final AtomicReferenceArray<@Nullable Pack> packs;
  private final FrameCache cache;
  private final Function<String, RangeSource> sources;

  private PackSet(
      Path indexFile, PackIndex index, FrameCache cache, Function<String, RangeSource> sources) {
    this.sources = sources;
    this.indexFile = indexFile;
    this.index = index;
    this.packs = new AtomicReferenceArray<>(index.getPacks().size());
    this.cache = cache;
  }

  /** Reads and verifies the footer of the index only. */
  public static PackSet open(Path indexFile, FrameCache cache) throws IOException {
    return open(indexFile, cache, name -> RangeSource.ofFile(indexFile.resolveSibling(name)));
  }

  /** The same for packs that are elsewhere. {@code sources} gets a pack's name. */
  public static PackSet open(
      Path indexFile, FrameCache cache, Function<String, RangeSource> sources) throws IOException {
    return new PackSet(indexFile, PackIndex.open(indexFile), cache, sources);
  }

  public static boolean isSetFile(String name) {
    return name.endsWith(INDEX_SUFFIX) || name.endsWith(PACK_SUFFIX);
  }

  /** Verifies every checksum of a pack or an index, which its set knows as {@code name}. */
  public static void verifyFile(String name, Path file) throws IOException {
    if (name.endsWith(INDEX_SUFFIX)) {
      PackIndex.open(file).verifyBlocks();
    } else {
      Pack.verifyFile(RangeSource.ofFile(file));
    }
  }

  public List<String> listPackNames() {
    return index.getPacks().stream().map(PackIndex.PackName::fileName).toList();
  }

  /** Returns false if these packs certainly lack the object. It reads only the index. */
  public boolean mayHaveObject(ObjectId id) throws IOException {
    return !index.findEntries(id.digest().word0()).isEmpty();
  }

  /** Returns the verified content, or null if these packs certainly lack the object. */
  public byte @Nullable [] findContent(ObjectId id) throws IOException {
    long prefix = id.digest().word0();
    for (PackIndex.Entry entry : index.findEntries(prefix)) {
      Pack pack = openPack(entry.packIndex());
      if (pack.getFrame(entry.frameIndex()).kind() == id.kind()) {
        byte[] content = cache.getFrame(pack, entry.frameIndex()).copyContent(entry.position());
        Digest digest = Digest.compute(content);
        if (digest.equals(id.digest())) {
          return content;
        }
        // Otherwise another object has the same prefix.
        PackFiles.checkIntact(digest.word0() == prefix, indexFile, "entry");
      }
    }
    return null;
  }

  /** As {@link #findContent}, in the stored form. */
  public @Nullable StoredObject findObject(ObjectId id) throws IOException {
    byte[] content = findContent(id);
    return content == null ? null : StoredObject.create(id.kind(), content);
  }

  /**
   * Reads every frame from its file, checks that the index has exactly their objects, and passes
   * each id and size to {@code sink} in the order of writing.
   */
  public void verifyObjects(ObjIntConsumer<ObjectId> sink) throws IOException {
    long objectCount = 0;
    for (int packIndex = 0; packIndex < packs.length(); packIndex++) {
      Pack pack = openPack(packIndex);
      for (int frameIndex = 0; frameIndex < pack.getFrameCount(); frameIndex++) {
        Frame frame = pack.readFrame(frameIndex);
        for (int position = 0; position < frame.getObjectCount(); position++) {
          byte[] content = frame.copyContent(position);
          Digest digest = Digest.compute(content);
          var expected = new PackIndex.Entry(digest.word0(), packIndex, frameIndex, position);
          PackFiles.checkIntact(
              index.findEntries(digest.word0()).contains(expected), indexFile, "entry");
          sink.accept(pack.getFrame(frameIndex).kind().createId(digest), content.length);
        }
        objectCount += frame.getObjectCount();
      }
    }
    PackFiles.checkIntact(objectCount == index.getEntryCount(), indexFile, "entry count");
  }

  private Pack openPack(int packIndex) throws IOException {
    PackFiles.checkIntact(packIndex < packs.length(), indexFile, "entry");
    if (packs.get(packIndex) == null) {
      PackIndex.PackName name = index.getPacks().get(packIndex);
      packs.compareAndSet(
          packIndex, null, Pack.open(sources.apply(name.fileName()), name.footerDigest()));
    }
    return requireNonNull(packs.get(packIndex));
  }
}
