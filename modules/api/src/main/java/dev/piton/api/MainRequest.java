package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A read of main, with what its caller will read at the tip. A cache uses {@code reads} to overlap
 * those reads with the wait for main; they never change the tip of the response.
 */
public record MainRequest(List<Read> reads) {
  public static final int MAX_READ_COUNT = 16;
  public static final MainRequest TIP_ONLY = new MainRequest(List.of());
  public static final MainRequest WITH_REFS = of(Kind.REFS, List.of());
  public static final int MAX_PATH_COUNT = 64;

  private static final List<Kind> KINDS_BY_WIRE_CODE =
      List.of(Kind.BUNDLE, Kind.CONTENT, Kind.ENTRIES, Kind.BLAME, Kind.REFS, Kind.GIT_LISTING);

  /** What the caller does with the paths. */
  public enum Kind {
    /** Takes their trees and content from the {@link TipBundle}, less those of the base. */
    BUNDLE,
    /** Fetches their content, of any size. */
    CONTENT,
    /** Fetches their tree entries. */
    ENTRIES,
    /** Reads their blames. */
    BLAME,
    /** Has no paths, and takes {@link TipBundle#refVersion}. */
    REFS,
    /** As {@link #REFS}, for a Git client, whose read may wait for others to share a request. */
    GIT_LISTING
  }

  /**
   * Paths past the limit are dropped.
   *
   * @param base a changeset at which the caller is already fetching the paths
   */
  public record Read(Kind kind, List<RepositoryPath> paths, @Nullable ChangesetId base) {
    public Read {
      paths = List.copyOf(paths.subList(0, Math.min(paths.size(), MAX_PATH_COUNT)));
    }
  }

  public MainRequest {
    reads = List.copyOf(reads);
  }

  /** Asks for one file and the trees above it in the bundle. */
  public static MainRequest ofFile(RepositoryPath path) {
    return of(Kind.BUNDLE, List.of(path));
  }

  /** Asks for what has changed under {@code paths} since {@code base} in the bundle. */
  public static MainRequest ofChanges(ChangesetId base, List<RepositoryPath> paths) {
    return new MainRequest(List.of(new Read(Kind.BUNDLE, paths, base)));
  }

  public static MainRequest ofBlame(RepositoryPath path) {
    return of(Kind.BLAME, List.of(path));
  }

  /** Precedes a Git client's fetch of {@code paths}, which may be empty. */
  public static MainRequest ofGitListing(List<RepositoryPath> paths) {
    Read listing = new Read(Kind.GIT_LISTING, List.of(), null);
    return new MainRequest(
        paths.isEmpty() ? List.of(listing) : List.of(listing, new Read(Kind.CONTENT, paths, null)));
  }

  public static MainRequest of(Kind kind, List<RepositoryPath> paths) {
    return new MainRequest(List.of(new Read(kind, paths, null)));
  }

  public boolean isGitListing() {
    return hasKind(Kind.GIT_LISTING);
  }

  public boolean needsRefVersion() {
    return hasKind(Kind.REFS) || isGitListing();
  }

  private boolean hasKind(Kind kind) {
    for (Read read : reads) {
      if (read.kind() == kind) {
        return true;
      }
    }
    return false;
  }

  /** Returns the reads whose objects belong in the response. */
  public List<Read> listBundleReads() {
    return reads.stream().filter(read -> read.kind() == Kind.BUNDLE).toList();
  }

  /** The kinds come last, and are omitted if all are {@link Kind#BUNDLE}. */
  public void writeTo(Encoder encoder) {
    encoder.writeList(
        reads,
        (read, output) ->
            output
                .writeOptional(read.base(), (id, idOutput) -> idOutput.writeDigest(id.digest()))
                .writeList(read.paths(), (path, pathOutput) -> pathOutput.writePath(path)));
    if (listBundleReads().size() < reads.size()) {
      reads.forEach(read -> encoder.writeByte(KINDS_BY_WIRE_CODE.indexOf(read.kind())));
    }
  }

  /** Checks both counts while reading: a short path takes 30 times its encoded size in memory. */
  public static MainRequest readFrom(Decoder decoder) {
    AtomicInteger readCount = new AtomicInteger();
    List<Read> reads =
        decoder.readList(input -> {
          Limits.checkLimit("bundle request count", readCount.incrementAndGet(), MAX_READ_COUNT);
          ChangesetId base = input.readOptional(Decoder::readChangesetId);
          return new Read(Kind.BUNDLE, readPaths(input), base);
        });
    if (!decoder.hasRemaining()) {
      return new MainRequest(reads);
    }
    List<Read> readsWithKinds = new ArrayList<>();
    for (Read read : reads) {
      int code = decoder.readByte();
      Decoder.check(code < KINDS_BY_WIRE_CODE.size(), "a read of main has an unknown kind");
      readsWithKinds.add(new Read(KINDS_BY_WIRE_CODE.get(code), read.paths(), read.base()));
    }
    return new MainRequest(readsWithKinds);
  }

  private static List<RepositoryPath> readPaths(Decoder decoder) {
    AtomicInteger pathCount = new AtomicInteger();
    return decoder.readList(input -> {
      Limits.checkLimit("bundle path count", pathCount.incrementAndGet(), MAX_PATH_COUNT);
      return input.readPath();
    });
  }
}
