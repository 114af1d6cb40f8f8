package dev.piton.workspace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.BlobWriter;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.FileList;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.testing.InMemoryRepository;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.WorkspaceException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server may send trees that no land would create. Their hashes are valid. */
class MalformedTreeTest {
  private final Map<ObjectId, StoredObject> objects = new HashMap<>();
  @TempDir Path parent;
  @TempDir Path outside;

  private TreeValue.File createFile(FileMode mode, String content) {
    return new TreeValue.File(
        mode,
        BlobWriter.writeBlob(content.getBytes(UTF_8), object -> objects.put(object.id(), object)));
  }

  private TreeValue.Directory createTree(Tree.Member... members) {
    Tree tree = new Tree(List.of(members));
    StoredObject object = tree.toObject();
    objects.put(object.id(), object);
    return tree.toDirectory((TreeId) object.id());
  }

  /** Returns a directory whose two shards both hold the name "x". */
  private TreeValue.Directory createRepeatedName(TreeValue first, TreeValue second) {
    return createTree(
        new Tree.Shard("a", "a", 1, createTree(new Tree.Entry("x", first))),
        new Tree.Shard("b", "b", 1, createTree(new Tree.Entry("x", second))));
  }

  private void assertRejected(TreeValue.Directory root) {
    StoredObject header =
        new Changeset(
                Changeset.GENESIS_ID,
                1L,
                root.id(),
                Changeset.GENESIS.description(),
                FileList.EMPTY)
            .toObject();
    objects.put(header.id(), header);
    Repository repository =
        new InMemoryRepository() {
          @Override
          public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
            Walker.serveFetch(wants, id -> requireNonNull(objects.get(id)), Tree::decode, sink);
          }
        };
    CheckoutRequest request =
        new CheckoutRequest(
            parent.resolve("job"),
            List.of(),
            new Revision.Id((ChangesetId) header.id()),
            false,
            parent);
    assertThatThrownBy(() -> Checkout.checkOut(repository, request))
        .isInstanceOfAny(
            SystemCallException.class, WorkspaceException.class, CorruptDataException.class);
    assertThat(parent).isEmptyDirectory();
    assertThat(outside).isEmptyDirectory();
  }

  @Test
  void directoryNamedLikeAnEarlierSymlinkIsRejected() {
    assertRejected(
        createRepeatedName(
            createFile(FileMode.SYMLINK, outside.toString()),
            createTree(new Tree.Entry("file", createFile(FileMode.FILE, "1")))));
  }

  @Test
  void fileNamedLikeAnEarlierSymlinkIsRejected() {
    for (int sizeBytes : List.of(1, Limits.MAX_OBJECT_BYTES + 1)) {
      assertRejected(
          createRepeatedName(
              createFile(FileMode.SYMLINK, outside.resolve("file").toString()),
              createFile(FileMode.FILE, "x".repeat(sizeBytes))));
    }
  }

  @Test
  void entryWithTheWrongSizeIsRejected() {
    BlobId blob = createFile(FileMode.FILE, "1").blob().id();
    assertRejected(
        createTree(
            new Tree.Entry("file", new TreeValue.File(FileMode.FILE, new BlobRef(blob, 2, null)))));
  }
}
