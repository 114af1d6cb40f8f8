package dev.piton.client.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Blame;
import dev.piton.api.BlameBatch;
import dev.piton.api.DraftBundle;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FeedEvent;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.MainRequest;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.api.query.ConflictException;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileListWriter;
import dev.piton.model.FileMode;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Every value survives a round trip, and a mutated encoding is decoded or is a PitonException. */
class DecoderFuzzTest {
  private static final int MUTATION_COUNT = 100;

  private interface Parser {
    void parseBytes(byte[] bytes) throws IOException;
  }

  @Property(tries = 100, seed = "1")
  void objectsHaveOneEncoding(@ForAll long seed) throws IOException {
    RandomValues values = new RandomValues(new Random(seed));
    checkObject(values, values.createTree(), Tree::toObject, Tree::decode);
    checkObject(values, values.createChangeset(), Changeset::toObject, Changeset::decode);
    checkObject(values, values.createManifest(), Manifest::toObject, Manifest::decode);
  }

  @Property(tries = 30, seed = "2")
  void fileListPagesHoldTheirFiles(@ForAll long seed) throws IOException {
    RandomValues values = new RandomValues(new Random(seed));
    SortedMap<RepositoryPath, FileChange> files = new TreeMap<>();
    Stream.generate(values::createFileChange)
        .limit(64 << values.random().nextInt(7))
        .forEach(file -> files.put(file.path(), file));
    Map<ObjectId, StoredObject> pages = new HashMap<>();

    FileList list = FileListWriter.writeFiles(files.values(), page -> pages.put(page.id(), page));

    RepositoryPath firstPath = values.createPath();
    assertThat(list.iterateFiles(id -> requireNonNull(pages.get(id)), firstPath))
        .toIterable()
        .containsExactlyElementsOf(files.tailMap(firstPath).values());
    fuzzParser(
        values,
        requireNonNull(pages.get(list.pages().getFirst().id())).decode(),
        bytes -> FileList.decode(StoredObject.create(ObjectKind.FILE_LIST, bytes)));
  }

  @Property(tries = 100, seed = "3")
  void damagedStoredFormNeverYieldsOtherContent(@ForAll long seed) throws IOException {
    RandomValues values = new RandomValues(new Random(seed));
    StoredObject blob = values.createBlob();

    fuzzParser(
        values,
        blob.encoded(),
        bytes -> assertThat(new StoredObject(blob.id(), bytes).decode()).isEqualTo(blob.decode()));
  }

  @Property(tries = 50, seed = "4")
  void rpcBodiesRoundTrip(@ForAll long seed) throws IOException {
    RandomValues values = new RandomValues(new Random(seed));
    ChangesetId id = values.createChangesetId();
    long sequence = values.createCount();
    Tip tip = new Tip(id, sequence, Tree.EMPTY_ID);
    checkRpc(values, Rpc.READ_MAIN, true, TipBundle.of(tip));
    checkRpc(
        values, Rpc.READ_MAIN_BUNDLE, MainRequest.ofBlame(values.createPath()), TipBundle.of(tip));
    checkRpc(
        values,
        Rpc.READ_MAIN_BUNDLE,
        MainRequest.ofChanges(id, List.of(values.createPath())),
        TipBundle.of(tip));
    checkRpc(
        values,
        Rpc.READ_MAIN_BUNDLE,
        MainRequest.ofGitListing(List.of(values.createPath())),
        new TipBundle(tip, List.of(), sequence));
    Blame.HistoryPoint point = new Blame.HistoryPoint(id, sequence);
    checkRpc(
        values,
        Rpc.READ_BLAMES,
        new BlameBatch.Request(id, List.of(values.createPath())),
        new BlameBatch(Map.of(values.createPath(), new Blame(point, List.of()))));
    checkRpc(values, Rpc.READ_RECENT_TIP, true, tip);
    checkRpc(values, Rpc.AWAIT_TIP, new Rpc.AwaitRequest(sequence, Duration.ofSeconds(1)), tip);
    checkRpc(values, Rpc.RESOLVE_SEQUENCE, sequence, id);
    checkRpc(values, Rpc.FIND_BLOB, values.createBlobRef().id(), values.createBlobRef());
    checkRpc(
        values,
        Rpc.READ_HISTORY,
        new HistoryQuery(values.createList(values::createPath), 1, sequence, true, 300),
        List.of(new HistoryEntry(id, sequence)));
    checkRpc(
        values,
        Rpc.READ_BLAME,
        new Rpc.BlameRequest(id, values.createPath()),
        values.createBlame());
    checkRpc(values, Rpc.PUT_OBJECTS, values.createList(values::createBlob), true);
    checkRpc(values, Rpc.LAND, values.createLandRequest(), values.createLandResult());
    checkRpc(values, Rpc.CREATE_DRAFT, values.createChange(), id);
    checkRpc(
        values, Rpc.CREATE_DRAFT_BUNDLE, values.createChange(), new DraftBundle(id, List.of()));
    checkRpc(
        values,
        Rpc.UPDATE_DRAFTS,
        new DraftUpdate.Publish(
            List.of(new DraftUpdate.Replacement(id, values.createChangesetId()))),
        true);
    checkRpc(
        values,
        Rpc.LIST_DRAFTS,
        new DraftQuery(
            DraftState.LANDED,
            values.createName(),
            id,
            values.createList(values::createPath),
            7,
            null),
        new DraftPage(values.createList(values::createDraftEntry), sequence, id));
    checkRpc(
        values,
        Rpc.READ_DRAFT_EVENTS,
        new DraftEvents.Query(
            sequence, values.createList(values::createPath), DraftEvents.Mode.WAIT),
        new DraftEvents(
            List.of(new DraftEvents.Event(sequence, values.createDraftEntry())), sequence, true));
    checkCodec(
        values,
        FetchProtocol.Request.CODEC,
        new FetchProtocol.Request(values.createList(values::createWant), sequence));
    checkCodec(
        values,
        new Codec<>(FeedEvent::writeTo, FeedEvent::readFrom),
        new FeedEvent(
            List.of(values.createChangeset().toObject()), values.createList(values::createBlob)));
  }

  @Property(tries = 100, seed = "5")
  void damagedFetchNeverYieldsOtherFiles(@ForAll long seed) throws IOException {
    RandomValues values = new RandomValues(new Random(seed));
    InMemoryRepository repository = new InMemoryRepository();
    List<String> contents = List.of(values.createName(), values.createName().repeat(100));
    Tip tip =
        repository.landFiles(
            FileEdit.writeText("a/" + values.createPath(), contents.getFirst()),
            FileEdit.writeText("b", contents.getLast()));
    List<Want> wants = List.of(new Want.Walk(tip.root(), PathSelection.ALL, Want.Depth.CONTENT));
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    FetchProtocol.serveRequest(repository, new FetchProtocol.Request(wants, 0), response);

    assertThat(readContents(wants, response.toByteArray())).isEqualTo(contents);
    fuzzParser(
        values,
        response.toByteArray(),
        bytes -> assertThat(readContents(wants, bytes)).isEqualTo(contents));
  }

  @Property(tries = 50, seed = "6")
  void damagedErrorFrameIsStillAnError(@ForAll long seed) throws IOException {
    RandomValues values = new RandomValues(new Random(seed));
    ConflictException error =
        new ConflictException(
            values.createName(),
            Changeset.GENESIS_ID,
            Changeset.GENESIS_ID,
            List.of(
                new ConflictException.Conflict(
                    values.createPath(), "mode", null, "1", "2", "2", FileMode.SYMLINK)));

    fuzzParser(
        values,
        ErrorBody.of(error, "no").toBytes(),
        bytes -> {
          ByteArrayOutputStream frame = new ByteArrayOutputStream();
          frame.write(0xff);
          Frames.writeFrame(bytes, frame);
          assertThatThrownBy(
                  () -> FetchProtocol.readObject(new ByteArrayInputStream(frame.toByteArray())))
              .isInstanceOf(PitonException.class);
        });
  }

  private static List<String> readContents(List<Want> wants, byte[] response) throws IOException {
    List<String> contents = new ArrayList<>();
    Walker.Visitor visitor =
        new Walker.Visitor() {
          @Override
          public void visitContent(StoredObject content) {
            contents.add(new String(content.decode(), UTF_8));
          }
        };
    Walker walker = new Walker(wants, visitor, Tree::decode);
    InputStream input = new ByteArrayInputStream(response);
    for (StoredObject object = FetchProtocol.readObject(input);
        object != null;
        object = FetchProtocol.readObject(input)) {
      walker.accept(object);
    }
    Decoder.check(walker.getNextId() == null, "the response ended early");
    return contents;
  }

  private static <T> void checkObject(
      RandomValues values,
      T value,
      Function<T, StoredObject> encoder,
      Function<StoredObject, T> decoder)
      throws IOException {
    StoredObject object = encoder.apply(value);
    assertThat(decoder.apply(object)).isEqualTo(value);
    fuzzParser(
        values,
        object.decode(),
        bytes -> {
          StoredObject mutated = StoredObject.create(object.id().kind(), bytes);
          assertThat(encoder.apply(decoder.apply(mutated)).id()).isEqualTo(mutated.id());
        });
  }

  private static <Q, A> void checkRpc(RandomValues values, Rpc<Q, A> rpc, Q request, A response)
      throws IOException {
    checkCodec(values, rpc.requestCodec(), request);
    checkCodec(values, rpc.responseCodec(), response);
  }

  private static <T> void checkCodec(RandomValues values, Codec<T> codec, T value)
      throws IOException {
    byte[] encoded = codec.encode(value);
    assertThat(codec.decode(encoded))
        .usingRecursiveComparison()
        .withEqualsForType(
            (left, right) -> left.toPaths().equals(right.toPaths()), PathSelection.class)
        .isEqualTo(value);
    fuzzParser(values, encoded, codec::decodeRequest);
  }

  private static void fuzzParser(RandomValues values, byte[] encoded, Parser parser)
      throws IOException {
    for (int index = 0; index < MUTATION_COUNT; index++) {
      try {
        parser.parseBytes(values.mutateBytes(encoded));
      } catch (PitonException | EOFException _) {
        // A rejection, or a truncated stream, which the client resumes.
      }
    }
  }
}
