package dev.piton.workspace.mount;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.testing.InMemoryRepository;
import dev.piton.workspace.checkout.CheckoutTarget;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.Base;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountsTest {
  private final InMemoryRepository repository = new InMemoryRepository();

  /** Writes only the metadata of a mount, and then fails as a host that is killed does. */
  private static final class InterruptedMounter implements Mounter {
    private final @Nullable Path directory;
    private @Nullable ChangesetId announced;

    /** With a null {@code directory}, it fails before it has mounted. */
    InterruptedMounter(@Nullable Path directory) {
      this.directory = directory;
    }

    @Override
    public boolean attachMount(
        Changeset changeset, Map<RepositoryPath, TreeValue> expectedValues, byte[] state) {
      try {
        if (directory != null) {
          Files.createDirectories(directory.resolve(".piton/mount"));
          Files.write(directory.resolve(".piton/state"), state);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      throw new IllegalStateException("interrupted");
    }

    @Override
    public void detachMount() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void announceChangeset(ChangesetId changeset) {
      announced = changeset;
    }

    @Override
    public @Nullable ChangesetId findAnnouncedChangeset() {
      return announced;
    }
  }

  private Base mountMain(Path directory, Mounter mounter) throws IOException {
    CheckoutTarget target = CheckoutTarget.ofLocal(directory, SystemCalls.getNative());
    return Mounts.mountRevision(repository, Revision.main(), List.of(), target, mounter);
  }

  @Test
  void repeatedCommandFindsItsOwnMountAfterMainHasMoved(@TempDir Path parent) throws IOException {
    Path directory = parent.resolve("job");
    ChangesetId first = repository.landFiles(FileEdit.writeText("a", "1")).changeset();
    Mounter mounter = new InterruptedMounter(directory);
    assertThatThrownBy(() -> mountMain(directory, mounter)).hasMessage("interrupted");
    repository.landFiles(FileEdit.writeText("a", "2"));
    assertThat(mountMain(directory, mounter).changeset()).isEqualTo(first);
    assertThatThrownBy(() -> mountMain(directory, new InterruptedMounter(directory)))
        .hasMessageContaining("is a mount already");
  }

  @Test
  void failureRemovesOnlyDirectoryThatItCreated(@TempDir Path parent) {
    assertThatThrownBy(() -> mountMain(parent.resolve("job"), new InterruptedMounter(null)))
        .hasMessage("interrupted");
    assertThatThrownBy(() -> mountMain(parent, new InterruptedMounter(null)))
        .hasMessage("interrupted");
    assertThat(parent).isEmptyDirectory();
  }
}
