package dev.piton.query.blame;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.query.Fixtures.assertFailure;
import static dev.piton.query.Fixtures.copyFile;
import static dev.piton.query.Fixtures.writeBytes;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static dev.piton.testing.InMemoryRepository.AUTHOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Blame;
import dev.piton.api.Change;
import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.MemoryLimitException;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.query.Fixtures;
import dev.piton.testing.InMemoryRepository;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BlameServiceTest {
  private static final RepositoryPath FILE = RepositoryPath.of("f");

  private final Map<LandedFile, byte[]> records = new ConcurrentHashMap<>();
  private final AtomicInteger writeCount = new AtomicInteger();
  private final InMemoryRepository repository = new InMemoryRepository();
  private final BlameService service = createService(repository);

  /** The version whose derivation exceeds the heap. */
  private long oversizedSequence = -1;

  @Test
  void followsRenamesCopiesAndModeChanges() {
    repository.landFiles(writeText("old", "a\r\nb\r\nc"));
    repository.landFiles(deleteFile("old"), copyFile("old", "moved", "a\r\nB\r\nc"));
    repository.landFiles(writeBytes("moved", "a\r\nB\r\nc".getBytes(UTF_8), FileMode.EXECUTABLE));
    repository.landFiles(copyFile("moved", "f", "a\r\nB\r\nc\n"));

    assertThat(readSequences("moved")).containsExactly(1L, 2L, 1L);
    assertThat(readSequences("f")).containsExactly(1L, 2L, 4L);
  }

  @Test
  void startsAgainAfterADeletionOrBinaryContent() {
    repository.landFiles(writeText("f", "a\n"), writeText("g", "a\n"), writeText("empty", ""));
    repository.landFiles(deleteFile("f"), writeText("g", "a\n\0"));
    repository.landFiles(writeText("f", "a\n"), writeText("g", "a\n"));

    assertThat(readSequences("f")).containsExactly(3L);
    assertThat(readSequences("g")).containsExactly(3L);
    assertThat(readSequences("empty")).isEmpty();
  }

  @Test
  void walkThatRunsOutOfTimeResumes() {
    for (int index = 0; index < 1500; index++) {
      repository.landFiles(writeText("f", index + "\n"));
    }

    assertThat(readWithRetries(repository.readMain().changeset(), 1200).lastChange().sequence())
        .isEqualTo(1500);
  }

  @Test
  void longWalkOffMainEvictsNoOtherBlame() {
    AtomicInteger blobCount = new AtomicInteger();
    InMemoryRepository source =
        new InMemoryRepository() {
          @Override
          public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
            super.fetch(
                wants,
                sink.andThen(object -> blobCount.addAndGet(object.id() instanceof BlobId ? 1 : 0)));
          }
        };
    BlameService blames = createService(source);
    String content =
        IntStream.range(0, 40_000).mapToObj(index -> index + "\n").collect(Collectors.joining());
    source.landFiles(writeText("f", content.replaceAll("[13579]\n", "-\n")));
    ChangesetId top = source.landFiles(writeText("f", content)).changeset();
    ChangesetId other =
        source.createDraft(ADMIN, Change.of(top, AUTHOR, "", List.of(writeText("g", "g\n"))));
    for (int index = 0; index < 80; index++) {
      top =
          source.createDraft(
              ADMIN, Change.of(top, AUTHOR, "", List.of(writeText("f", content + index))));
    }
    blames.readBlame(other, RepositoryPath.of("g"));

    assertThat(blames.readBlame(top, FILE).ranges()).hasSizeGreaterThan(39_000);
    assertThat(blobCount.getAndSet(0)).isPositive();
    blames.readBlame(other, RepositoryPath.of("g"));
    assertThat(blobCount).hasValue(0);
  }

  @Test
  void stackWithManyRangesResumes() {
    IntFunction<String> formatLine = index -> index + "\n";
    repository.landFiles(
        writeText(
            "f",
            IntStream.range(0, 35_000)
                .map(index -> 2 * index)
                .mapToObj(formatLine)
                .collect(Collectors.joining())));
    String content = IntStream.range(0, 70_000).mapToObj(formatLine).collect(Collectors.joining());
    ChangesetId top = repository.landFiles(writeText("f", content)).changeset();
    for (int index = 0; index < 6; index++) {
      top =
          repository.createDraft(
              InMemoryRepository.ADMIN,
              Change.of(
                  top,
                  InMemoryRepository.AUTHOR,
                  "draft",
                  List.of(writeText("f", content + index))));
    }

    assertThat(readWithRetries(top, 3).ranges().size()).isEqualTo(70_001);
  }

  /**
   * Makes up to 10 requests, of which each expires after {@code checkCount} checks of its deadline.
   */
  private Blame readWithRetries(ChangesetId changeset, int checkCount) {
    for (int attempt = 1; ; attempt++) {
      try {
        return readWithDeadline(changeset, checkCount);
      } catch (PitonException e) {
        if (attempt == 10) {
          throw e;
        }
        // The follower derives an early version between two requests.
        service.deriveChangeset(
            repository.resolveSequence(Math.min(attempt, repository.readMain().sequence())));
      }
    }
  }

  private Blame readWithDeadline(ChangesetId changeset, int checkCount) {
    AtomicInteger remainingCount = new AtomicInteger(checkCount);
    RequestContext context =
        new RequestContext() {
          @Override
          public Deadline getDeadline() {
            return Deadline.after(TIMEOUT);
          }

          @Override
          public void checkDeadline() {
            if (remainingCount.decrementAndGet() < 0) {
              throw PitonException.unavailable("expired");
            }
          }
        };
    return ScopedValue.where(RequestContext.CURRENT, context)
        .call(() -> service.readBlame(changeset, FILE));
  }

  @Test
  void derivationThatRunsOutOfTimeCompletesWithoutAnotherRequest() {
    for (int index = 0; index < 600; index++) {
      repository.landFiles(writeText("f", "first\n" + index + "\n"));
    }
    ChangesetId tip = repository.readMain().changeset();
    assertFailure(ErrorCode.UNAVAILABLE, "expired", () -> readWithDeadline(tip, 10));

    assertThat(service.resumeDerivations()).isTrue();

    assertThat(expandSequences(readWithDeadline(tip, 0))).containsExactly(1L, 600L);
    assertThat(service.resumeDerivations()).isFalse();
    assertThat(writeCount).hasValue(600);
  }

  @Test
  void checkpointOfAnEarlierFileAtThePathDoesNotFailABlame() {
    oversizedSequence = 1;
    ChangesetId earlier = repository.landFiles(writeText("f", "earlier\n")).changeset();
    repository.landFiles(deleteFile("f"));
    repository.landFiles(writeText("f", "later\n"));
    assertFailure(ErrorCode.UNAVAILABLE, "expired", () -> readWithDeadline(earlier, 0));

    assertThat(readSequences("f")).containsExactly(3L);
    assertFailure(ErrorCode.TOO_LARGE, "heap", () -> service.readBlame(earlier, FILE));
  }

  @Test
  void rejectsWhatHasNoBlame() {
    repository.landFiles(
        writeText("d/binary", "\0"),
        writeText("large", "x".repeat(Limits.MAX_BLAME_BYTES + 1)),
        writeText("gone", ""));
    service.deriveChangeset(repository.landFiles(deleteFile("gone")).changeset());

    assertFailure(ErrorCode.INVALID_REQUEST, "binary", () -> readSequences("d/binary"));
    assertFailure(ErrorCode.INVALID_REQUEST, "directory", () -> readSequences("d"));
    assertFailure(ErrorCode.INVALID_REQUEST, "directory", () -> readSequences(""));
    assertFailure(ErrorCode.TOO_LARGE, "size_bytes", () -> readSequences("large"));
    assertFailure(ErrorCode.NOT_FOUND, "gone", () -> readSequences("gone"));
  }

  @Property(tries = 15, seed = "21")
  void equalsThePureDerivationDespiteLostAndDamagedRecords(@ForAll long seed) {
    Random random = new Random(seed);
    InMemoryRepository source = new InMemoryRepository();
    BlameService blames = createService(source);
    records.clear();
    ChangesetId id = Changeset.GENESIS_ID;
    String text = "";
    Blame expected = null;
    for (int revision = 0; revision < 120; revision++) {
      String newText = Fixtures.mutateText(text, random);
      if (newText.equals(text)) {
        continue;
      }
      List<FileEdit> files = List.of(writeText("f", newText));
      id =
          revision < 115
              ? source.landFiles(files).changeset()
              : source.createDraft(ADMIN, Change.of(id, AUTHOR, "", files));
      expected =
          BlameDerivation.deriveBlame(
              expected,
              text.getBytes(UTF_8),
              newText.getBytes(UTF_8),
              Blame.Origin.of(id, source.readChangeset(id)));
      text = newText;
      records.remove(new LandedFile(FILE, random.nextInt(400)));
      records.replace(new LandedFile(FILE, random.nextInt(400)), new byte[] {1, 1});
      if (random.nextInt(3) == 0) {
        assertThat(blames.readBlame(id, FILE)).isEqualTo(expected);
      }
    }
    assertThat(blames.readBlame(id, FILE)).isEqualTo(expected);
  }

  @Test
  void derivesTenThousandRevisionsOnceInLinearStorage() throws Exception {
    int revisionCount = 10_000;
    int lineCount = 1000;
    InMemoryRepository source =
        new InMemoryRepository() {
          // Every changeset touches the file, so the naive scan is not needed.
          @Override
          public synchronized List<HistoryEntry> readHistory(HistoryQuery query) {
            long sequence = query.throughSequence();
            return sequence == 0
                ? List.of()
                : List.of(new HistoryEntry(resolveSequence(sequence), sequence));
          }
        };
    String[] lines = new String[lineCount];
    Arrays.setAll(lines, index -> "initial " + index + "\n");
    long[] expected = new long[lineCount];
    Arrays.fill(expected, 1);
    Random random = new Random(1);
    for (int sequence = 1; sequence <= revisionCount; sequence++) {
      int index = random.nextInt(lineCount);
      lines[index] = sequence + "\n";
      expected[index] = sequence;
      source.landFiles(writeText("f", String.join("", lines)));
    }
    BlameService blames = createService(source);

    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Blame> reader = () -> readWithRetry(blames, source.readMain().changeset());
      for (Future<Blame> blame : executor.invokeAll(Collections.nCopies(8, reader))) {
        assertThat(expandSequences(blame.get()))
            .isEqualTo(LongStream.of(expected).boxed().toList());
      }
    }
    assertThat(writeCount).hasValue(revisionCount);
    assertThat(records.values().stream().mapToLong(record -> record.length).sum())
        .isLessThan(128L * revisionCount);
  }

  /** On a slow machine, a waiter may time out before the one derivation ends. */
  private static Blame readWithRetry(BlameService blames, ChangesetId id) {
    while (true) {
      try {
        return blames.readBlame(id, FILE);
      } catch (PitonException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED);
      }
    }
  }

  private BlameService createService(Repository source) {
    return new BlameService(
        source,
        new BlameStorage() {
          @Override
          public byte @Nullable [] readRecord(RepositoryPath path, long sequence) {
            return records.get(new LandedFile(path, sequence));
          }

          @Override
          public void writeRecord(RepositoryPath path, long sequence, byte[] record) {
            MemoryLimitException.checkLimit(
                "record size_bytes", sequence == oversizedSequence ? 1 : 0, 0);
            writeCount.incrementAndGet();
            records.put(new LandedFile(path, sequence), record);
          }
        });
  }

  private List<Long> readSequences(String path) {
    return expandSequences(
        service.readBlame(repository.readMain().changeset(), RepositoryPath.of(path)));
  }

  private static List<Long> expandSequences(Blame blame) {
    return blame.ranges().stream()
        .flatMap(range ->
            Collections.nCopies(range.lineCount(), range.origin().point().sequence()).stream())
        .toList();
  }
}
