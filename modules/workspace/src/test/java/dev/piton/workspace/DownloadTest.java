package dev.piton.workspace;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.MainRequest;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Limits;
import dev.piton.model.ObjectKind;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.checkout.Download;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.Base;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DownloadTest {
  private static final Map<String, String> FILES =
      Map.of("a/x", "file:1", "a/y", "file:2", "b/z", "file:3");

  private static Map<String, String> downloadFiles(TestRepository repository, String path) {
    VerifyingSink sink = new VerifyingSink();
    Base base =
        Download.downloadFiles(repository, Revision.main(), List.of(RepositoryPath.of(path)), sink);
    assertThat(base.changeset()).isEqualTo(repository.readMain().changeset());
    return repository.describeFiles(sink);
  }

  @Test
  void changeOutsideTheSelectionCostsOneMoreFetch() {
    TestRepository repository = new TestRepository();
    Tip stale = repository.replaceFiles(FILES);
    repository.landFiles(FileEdit.writeText("b/z", "new"));
    repository.forceSpeculationAt(stale);
    long fetchCount = repository.getFetchCount();
    Download.downloadFiles(
        repository, Revision.main(), List.of(RepositoryPath.of("a")), new VerifyingSink());
    assertThat(repository.getFetchCount() - fetchCount).isEqualTo(2);
  }

  /** Its bundles hold the objects of the whole tip, each passed through {@code transform}. */
  private static TestRepository createBundlingRepository(
      Function<StoredObject, Stream<StoredObject>> transform) {
    return new TestRepository() {
      @Override
      public Tip findKnownTip() {
        return readRecentTip();
      }

      @Override
      public TipBundle readMain(MainRequest request) {
        Tip tip = readMain();
        List<StoredObject> objects = new ArrayList<>();
        fetch(
            List.of(new Want.Walk(tip.changeset(), PathSelection.ALL, Want.Depth.CONTENT)),
            objects::add);
        return new TipBundle(tip, objects.stream().flatMap(transform).toList());
      }
    };
  }

  @Test
  void completeBundleCostsNoFetchAfterTheTip() {
    TestRepository repository = createBundlingRepository(Stream::of);
    Tip stale = repository.replaceFiles(Map.of("a/old", "file:0", "a/x", "file:0"));
    repository.replaceFiles(FILES);
    repository.forceSpeculationAt(stale);
    VerifyingSink sink = new VerifyingSink();
    long fetchCount = repository.getFetchCount();

    Download.downloadFiles(repository, Revision.main(), List.of(RepositoryPath.of("a")), sink);

    // One is the speculative fetch, and the other builds the bundle.
    assertThat(repository.getFetchCount() - fetchCount).isEqualTo(2);
    assertThat(repository.describeFiles(sink)).isEqualTo(TestFiles.selectFiles(FILES, "a"));
  }

  @Property(tries = 100, seed = "8")
  void missingOrDamagedBundleObjectsDoNotAffectTheResult(@ForAll long seed) {
    Random random = new Random(seed);
    TestRepository repository =
        createBundlingRepository(object -> {
          byte[] encoded = object.encoded().clone();
          encoded[encoded.length - 1] ^= (byte) (random.nextInt(8) == 0 ? 1 : 0);
          return random.nextInt(8) == 0
              ? Stream.empty()
              : Stream.of(new StoredObject(object.id(), encoded));
        });
    Tip stale = repository.replaceFiles(Map.of("a/old/f", "file:0", "a/x", "file:0"));
    repository.replaceFiles(FILES);
    repository.forceSpeculationAt(stale);

    assertThat(downloadFiles(repository, "a")).isEqualTo(TestFiles.selectFiles(FILES, "a"));
  }

  @Test
  void pathAbsentAtTheRecentTipIsFound() {
    TestRepository repository = new TestRepository();
    repository.replaceFiles(FILES);
    repository.forceSpeculationAt(Tip.GENESIS);
    assertThat(downloadFiles(repository, "a")).isEqualTo(TestFiles.selectFiles(FILES, "a"));
  }

  @Test
  void pathDeletedSinceTheRecentTipIsAbsent() {
    TestRepository repository = new TestRepository();
    Tip stale = repository.replaceFiles(FILES);
    repository.landFiles(FileEdit.deleteFile("b/z"));
    repository.forceSpeculationAt(stale);
    assertThatThrownBy(() -> downloadFiles(repository, "b")).hasMessageContaining("does not exist");
  }

  @Test
  void failedSpeculationDoesNotAffectTheResult(@TempDir Path parent) throws IOException {
    AtomicInteger objectCount = new AtomicInteger();
    TestRepository repository =
        new TestRepository() {
          @Override
          public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
            super.fetch(
                wants,
                object -> {
                  if (objectCount.decrementAndGet() == 0) {
                    throw PitonException.unavailable("the connection closed");
                  }
                  sink.accept(object);
                });
          }
        };
    Tip stale = repository.replaceFiles(Map.of("a/old", "file:0", "a/x", "file:0"));
    repository.replaceFiles(FILES);
    for (int failingIndex = 1; failingIndex <= 20; failingIndex++) {
      objectCount.set(failingIndex);
      repository.forceSpeculationAt(stale);
      Path target = parent.resolve("job" + failingIndex);
      Checkout.checkOut(
          repository, new CheckoutRequest(target, List.of(), Revision.main(), false, parent));
      assertThat(TestFiles.readFiles(target)).isEqualTo(FILES);
    }
  }

  @Test
  void correctsAnIndexThatWasAlreadyWritten(@TempDir Path parent) throws IOException {
    Map<String, String> files = new TreeMap<>();
    for (int index = 0; index < 4000; index++) {
      files.put("d" + index / 100 + "/f" + index, "file:" + index);
    }
    TestRepository repository = new TestRepository();
    Path target = parent.resolve("job");
    // The second round corrects the listing of a reused workspace with other paths.
    for (int round = 0; round < 2; round++) {
      Tip stale = repository.replaceFiles(Map.copyOf(files));
      files.remove("d0/f" + round);
      files.putAll(
          Map.of("a", "file:" + round, "d2/f200", "file:r" + round, "z" + round, "submodule:"));
      repository.replaceFiles(Map.copyOf(files));
      repository.forceSpeculationAt(stale);

      Checkout.checkOut(
          repository,
          new CheckoutRequest(
              target,
              round == 0 ? List.of() : WorkspaceFixture.toPaths("", "a"),
              Revision.main(),
              false,
              parent));

      assertThat(TestFiles.readFiles(target)).isEqualTo(files);
      try (Workspace workspace =
          Workspace.open(target, TestRepository::new, SystemCalls.getNative())) {
        assertThat(workspace.getStatus().scan().changes()).isEmpty();
      }
    }
  }

  @Test
  void largeCheckoutNeedsNoMoreThanItsReservation(@TempDir Path parent) {
    TestRepository repository = new TestRepository();
    repository.replaceFiles(
        IntStream.range(0, 6000)
            .boxed()
            .collect(toMap(index -> index / 100 + "/" + index, _ -> "file:")));
    AtomicLong heldBytes = new AtomicLong();
    RequestContext context =
        new RequestContext() {
          @Override
          public Deadline getDeadline() {
            return Deadline.after(TIMEOUT);
          }

          @Override
          public void holdMemory(long sizeBytes) {
            heldBytes.accumulateAndGet(sizeBytes, Math::max);
          }
        };
    CheckoutRequest request =
        new CheckoutRequest(parent.resolve("job"), List.of(), Revision.main(), false, parent);

    MemoryCharge.beginCharging()
        .where(RequestContext.CURRENT, context)
        .run(() -> Checkout.checkOut(repository, request));

    assertThat(heldBytes.get()).isBetween(1L, (long) Limits.MAX_OBJECT_BYTES);
  }

  @Test
  void neverReturnsTheRecentTipWhenMainIsUnavailable() {
    AtomicBoolean isAvailable = new AtomicBoolean(true);
    TestRepository repository =
        new TestRepository() {
          @Override
          public Tip readMain() {
            Tip tip = super.readMain();
            if (!isAvailable.get()) {
              throw PitonException.unavailable("no quorum");
            }
            return tip;
          }
        };
    repository.forceSpeculationAt(repository.replaceFiles(FILES));
    isAvailable.set(false);
    assertThatThrownBy(() ->
            Download.downloadFiles(repository, Revision.main(), List.of(), new VerifyingSink()))
        .hasMessage("no quorum");
  }

  @Test
  void corruptContentPublishesNothing(@TempDir Path parent) throws IOException {
    byte[] otherContent = StoredObject.create(ObjectKind.BLOB, new byte[] {'!'}).encoded();
    TestRepository repository =
        new TestRepository() {
          @Override
          public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
            super.fetch(
                wants,
                object ->
                    sink.accept(
                        object.id() instanceof BlobId
                            ? new StoredObject(object.id(), otherContent)
                            : object));
          }
        };
    repository.replaceFiles(FILES);
    CheckoutRequest request =
        new CheckoutRequest(parent.resolve("job"), List.of(), Revision.main(), false, parent);
    assertThatThrownBy(() -> Checkout.checkOut(repository, request))
        .isInstanceOf(CorruptDataException.class);
    assertThat(TestFiles.listNames(parent)).isEmpty();
  }
}
