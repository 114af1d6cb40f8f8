package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.ObjectKind;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.checkout.Download;
import dev.piton.workspace.checkout.VerifyingSink;
import dev.piton.workspace.state.Base;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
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
  void neverAnswersWithTheRecentTipWhenMainIsUnavailable() {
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
