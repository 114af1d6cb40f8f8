package dev.piton.store.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceMethod;
import dev.piton.api.ServiceRegistry;
import dev.piton.bucket.Bucket;
import dev.piton.bucket.DirectoryBucket;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.Voter;
import dev.piton.io.BlockingCalls;
import dev.piton.model.Codec;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.PitonException;
import dev.piton.store.storage.SealedFile;
import dev.piton.store.storage.SealedObjects;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts files into the bucket, and has other stores read them back, before this one drops them. A
 * peer first reads a new random value that this store has written, which shows that both use one
 * bucket: with a directory on each machine, it would otherwise confirm its own upload. Thread-safe.
 */
public final class FileConfirmation {
  private static final int CONCURRENT_FILE_COUNT = 2;
  private static final int MAX_CHECK_COUNT = 16;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  private enum Result {
    PENDING,
    INTACT,
    DAMAGED,
    OTHER_BUCKET
  }

  private record Request(String probeKey, Digest probeDigest, SealedFile file) {
    private void writeTo(Encoder output) {
      file.writeTo(output.writeString(probeKey).writeDigest(probeDigest));
    }

    private static Request readFrom(Decoder input) {
      Request request =
          new Request(input.readString(), input.readDigest(), SealedFile.readFrom(input));
      Decoder.check(
          request.probeKey.matches("probes/[\\w.-]+-eviction"), "a probe's key is invalid");
      return request;
    }
  }

  private static final ServiceMethod<Request, String> CHECK_FILE =
      new ServiceMethod<>(
          "bucket.check-file",
          ServiceCall.Kind.LONG_POLL,
          new Codec<>(Request::writeTo, Request::readFrom),
          Codec.STRING);

  /** A store of 0.7.0 lacks the method. */
  private static final ServiceMethod<SealedFile, Boolean> REPAIR_FILE =
      new ServiceMethod<>(
          "bucket.repair-file",
          ServiceCall.Kind.LONG_POLL,
          new Codec<>(SealedFile::writeTo, SealedFile::readFrom),
          Codec.NONE);

  private static final Logger LOGGER = LoggerFactory.getLogger(FileConfirmation.class);

  private final Semaphore repairPermit = new Semaphore(1);
  private final BucketOptions options;
  private final String nodeId;
  private final ReplicatedLog log;
  private final Function<String, Repository> peers;
  private final Semaphore checkPermits = new Semaphore(MAX_CHECK_COUNT);

  /** A download can outlast a request, so its caller polls. */
  private final Cache<Request, CompletableFuture<Result>> checks =
      Caffeine.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).maximumSize(1024).build();

  public FileConfirmation(
      BucketOptions options, String nodeId, ReplicatedLog log, Function<String, Repository> peers) {
    this.options = options;
    this.nodeId = nodeId;
    this.log = log;
    this.peers = peers;
  }

  /** Returns the time after which an upload or a download of {@code sizeBytes} counts as hung. */
  public static Duration computeTransferTimeout(long sizeBytes) {
    return Duration.ofSeconds(20 + sizeBytes / (256 << 10));
  }

  public void addHandlers(ServiceRegistry registry, SealedObjects sealed) {
    registry.addHandler(
        REPAIR_FILE,
        (_, file) -> {
          sealed.getCatalog().listFiles().stream()
              .filter(own -> own.sha256().equals(file.sha256()))
              .findFirst()
              .ifPresent(own -> startRepair(own, sealed.getDirectory()));
          return true;
        });
    registry.addHandler(CHECK_FILE, (_, request) -> pollCheck(request).name());
  }

  /** Asks the other voters to upload {@code file} again if they have it, and does not wait. */
  public void requestRepair(SealedFile file) {
    for (Voter voter : log.getStatus().voters()) {
      try {
        if (!voter.nodeId().equals(nodeId)) {
          REPAIR_FILE.call(peers.apply(voter.nodeId()), file);
        }
      } catch (PitonException e) {
        LOGGER.debug("store={} does not repair file={}", voter.nodeId(), file.name(), e);
      }
    }
  }

  /** The caller repeats its request, so one that arrives during another repair is dropped. */
  private void startRepair(SealedFile file, Path directory) {
    if (!repairPermit.tryAcquire()) {
      return;
    }
    var _ =
        BlockingCalls.startCall(
                () -> {
                  BucketFiles stored = new BucketFiles(options.openForBackground());
                  try {
                    stored.verifyFile(file);
                  } catch (CorruptDataException _) {
                    stored.uploadFile(file, directory);
                    LOGGER.warn("replaced the damaged key={} of the bucket", stored.getKey(file));
                  }
                  return file;
                })
            .whenComplete((_, _) -> repairPermit.release());
  }

  /** Returns once the bucket is confirmed to hold {@code files}, which are in {@code directory}. */
  public void confirmFiles(List<SealedFile> files, Path directory, Runnable stepListener)
      throws IOException {
    Bucket bucket = options.opener().openBucket();
    List<String> voterIds = log.getStatus().voters().stream().map(Voter::nodeId).toList();
    List<String> checkerIds =
        voterIds.equals(List.of(nodeId))
            ? voterIds
            : voterIds.stream().filter(id -> !id.equals(nodeId)).toList();
    // A store that cannot reach a directory could load a snapshot whose packs are evicted to it.
    int requiredCount = Math.max(1, bucket instanceof DirectoryBucket ? checkerIds.size() : 1);
    String probeKey = "probes/" + options.epoch() + "-" + nodeId + "-eviction";
    byte[] probe = UUID.randomUUID().toString().getBytes(UTF_8);
    bucket.writeBytes(probeKey, probe);
    BucketFiles stored = new BucketFiles(options.openForBackground());
    try {
      Transfers.streamResults(
              files,
              CONCURRENT_FILE_COUNT,
              file -> {
                Request request = new Request(probeKey, Digest.compute(probe), file);
                if (!stored.hasFile(file) || !isConfirmed(request, checkerIds, requiredCount)) {
                  stored.uploadFile(file, directory);
                  if (!isConfirmed(request, checkerIds, requiredCount)) {
                    throw new IOException("the bucket returns other bytes for file=" + file.name());
                  }
                }
                return file;
              })
          .forEach(_ -> stepListener.run());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Returns false if a store reads other bytes, and throws if too few can read any. */
  private boolean isConfirmed(Request request, List<String> checkerIds, int requiredCount)
      throws IOException {
    List<String> failures = new ArrayList<>();
    int count = 0;
    for (String id : checkerIds) {
      try {
        Result result = awaitCheck(id, request);
        if (result == Result.DAMAGED) {
          return false;
        } else if (result == Result.OTHER_BUCKET) {
          throw new IOException(
              "nothing is evicted, because store=%s does not see what store=%s writes to the bucket"
                  .formatted(id, nodeId));
        } else if (++count == requiredCount) {
          return true;
        }
      } catch (PitonException e) {
        failures.add("store=" + id + ": " + e.getMessage());
      }
    }
    throw new IOException(
        "nothing is evicted, because too few stores can read the bucket: " + failures);
  }

  private Result awaitCheck(String checkerId, Request request) {
    Result result = Result.PENDING;
    Duration timeout = computeTransferTimeout(request.file().sizeBytes());
    Deadline deadline = Deadline.after(timeout);
    while (result == Result.PENDING) {
      if (deadline.isExpired()) {
        throw PitonException.unavailable("its read of the bucket exceeds timeout=" + timeout);
      }
      result =
          checkerId.equals(nodeId)
              ? pollCheck(request)
              : Result.valueOf(CHECK_FILE.call(peers.apply(checkerId), request));
    }
    return result;
  }

  private Result pollCheck(Request request) {
    CompletableFuture<Result> check = checks.get(request, this::startCheck);
    if (!Deadline.after(POLL_TIMEOUT).awaitCompletion(check)) {
      return Result.PENDING;
    }
    checks.invalidate(request);
    if (check.isCompletedExceptionally()) {
      throw PitonException.unavailable(
          "cannot read the bucket: " + check.exceptionNow().getMessage());
    }
    return check.join();
  }

  private CompletableFuture<Result> startCheck(Request request) {
    if (!checkPermits.tryAcquire()) {
      throw PitonException.overloaded("the store checks max_count=" + MAX_CHECK_COUNT + " files");
    }
    return BlockingCalls.startCall(() -> {
      try {
        return checkFile(request);
      } finally {
        checkPermits.release();
      }
    });
  }

  private Result checkFile(Request request) throws IOException {
    Bucket bucket = options.openForBackground();
    try {
      if (!Digest.compute(bucket.readBytes(request.probeKey())).equals(request.probeDigest())) {
        return Result.OTHER_BUCKET;
      }
      new BucketFiles(bucket).verifyFile(request.file());
      return Result.INTACT;
    } catch (NoSuchFileException _) {
      return Result.OTHER_BUCKET;
    } catch (CorruptDataException _) {
      return Result.DAMAGED;
    }
  }
}
