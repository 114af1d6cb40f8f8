package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.testing.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.MergeSources;
import dev.piton.api.Policy;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.api.TokenInfo;
import dev.piton.api.Want;
import dev.piton.api.policy.PolicyChange;
import dev.piton.api.policy.PolicyService;
import dev.piton.api.query.ConflictException;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PolicyTest extends ClusterTestBase {
  private final Caller writer =
      new Caller("writer", Scope.ADMIN, "token", null, new TokenInfo("id", 1, false, null));

  private <T> CompletableFuture<T> startHeldWrite(Supplier<T> write) {
    int pendingCount = cluster.getPendingCount();
    CompletableFuture<T> result = CompletableFuture.supplyAsync(write, Thread::startVirtualThread);
    waitUntil(() -> cluster.getPendingCount() > pendingCount);
    return result;
  }

  private LandResult landFile(Caller caller, String path) {
    return store.land(
        caller, new LandRequest.OfChange(path, createChange(GENESIS, writeText(path, "text"))));
  }

  @Test
  void landThatWaitsForTheSequencerIsNotOrderedAfterItsRevocation() {
    landFile(ADMIN, "first");
    cluster.holdProposals();
    // These fill the sequencer's pipeline.
    List<CompletableFuture<LandResult>> earlier =
        Stream.of("a", "b", "c").map(path -> startHeldWrite(() -> landFile(writer, path))).toList();
    CompletableFuture<LandResult> queued =
        CompletableFuture.supplyAsync(() -> landFile(writer, "queued"), Thread::startVirtualThread);
    waitUntil(() -> store.getStatus().queueDepth() == 4);
    CompletableFuture<Policy> revocation =
        startHeldWrite(() -> PolicyService.REVOKE_TOKEN.call(store, ADMIN, "id"));

    cluster.releaseProposals();

    assertThat(revocation.join().version()).isEqualTo(1);
    earlier.forEach(land -> assertThat(land.join()).isInstanceOf(LandResult.Landed.class));
    assertThatThrownBy(queued::join).hasMessageContaining("is revoked");
    assertThat(store.readMain().sequence()).isEqualTo(4);
  }

  @Test
  void draftOfARequestThatBeganBeforeItsRevocationIsNotWritten() {
    PolicyService.REVOKE_SUBJECT.call(store, ADMIN, "writer");

    assertThatThrownBy(() ->
            ScopedValue.where(Caller.CURRENT, writer)
                .call(() -> store.createDraft(writer, createChange(GENESIS, writeText("f", "1")))))
        .isInstanceOf(PitonException.class);

    assertThat(store.getDrafts().listDrafts(DraftQuery.of(DraftState.OPEN)).drafts()).isEmpty();
  }

  @Test
  void nextLeaderEnforcesThePolicy() {
    Policy policy = PolicyService.REVOKE_TOKEN.call(cluster.getStore(2), ADMIN, "id");

    cluster.changeLeader(1, 0);

    assertThat(PolicyService.READ.call(cluster.getStore(1), ADMIN, true)).isEqualTo(policy);
    assertFailsWith(ErrorCode.UNAUTHENTICATED, () -> landFile(writer, "f"));
  }

  @Test
  void redactionIsRefusedIfALandInFlightBringsItsBlobToTheTip() {
    store.createDraft(ADMIN, createChange(GENESIS, writeText("draft", "text")));
    List<BlobId> blobs = List.of(new BlobId(Digest.compute("text".getBytes(UTF_8))));
    waitUntil(() -> PolicyService.PREPARE_REDACTION.call(store, ADMIN, blobs));
    cluster.holdProposals();
    CompletableFuture<LandResult> land = startHeldWrite(() -> landFile(writer, "f"));
    CompletableFuture<Policy> redaction =
        startHeldWrite(() -> PolicyService.REDACT.call(store, ADMIN, blobs));

    cluster.releaseProposals();

    assertThat(land.join()).isInstanceOf(LandResult.Landed.class);
    assertThatThrownBy(redaction::join).hasMessageContaining("land its removal first");
    assertThat(store.getPolicy()).isEqualTo(Policy.EMPTY);
  }

  @Test
  void refusedRedactionSucceedsOnceTheRemovalHasLanded() {
    landOnTip(store, writeText("d/f", "text"));
    List<BlobId> blobs = List.of(new BlobId(Digest.compute("text".getBytes(UTF_8))));
    Runnable prepare =
        () -> waitUntil(() -> PolicyService.PREPARE_REDACTION.call(store, ADMIN, blobs));
    assertThatThrownBy(prepare::run).hasMessageContaining("d/f");

    landOnTip(store, writeText("d/f", "other"));
    prepare.run();

    assertThat(PolicyService.REDACT.call(store, ADMIN, blobs).redactions().getCleanSequence())
        .isEqualTo(2);
    assertFailsWith(ErrorCode.REDACTED, () -> store.readObject(blobs.getFirst()));
  }

  @Test
  void writeIsNotOrderedOnceItsKeyIsRevokedOrItsTokenHasExpired() {
    store
        .getPolicies()
        .setTokenCheck(_ -> {
          throw new PitonException(ErrorCode.UNAUTHENTICATED, "the token expired");
        });

    assertFailsWith(ErrorCode.UNAUTHENTICATED, () -> landFile(writer, "f"));
    assertThatThrownBy(() ->
            ScopedValue.where(Caller.CURRENT, writer)
                .call(() -> store.createDraft(writer, createChange(GENESIS, writeText("f", "1")))))
        .isInstanceOf(PitonException.class);
    assertThat(store.readMain().sequence()).isZero();
    assertThat(store.getDrafts().listDrafts(DraftQuery.of(DraftState.OPEN)).drafts()).isEmpty();
  }

  @Test
  void fetchInProgressStopsAtABlobThatIsRedactedMeanwhile() {
    ChangesetId leak = landOnTip(store, writeText("a", "public"), writeText("z", "secret"));
    landOnTip(store, writeText("z", "removed"));
    BlobId secret = new BlobId(Digest.compute("secret".getBytes(UTF_8)));
    List<ObjectId> received = new ArrayList<>();

    assertFailsWith(
        ErrorCode.REDACTED,
        () ->
            store.fetch(
                List.of(new Want.Walk(leak, PathSelection.ALL, Want.Depth.CONTENT)),
                object -> {
                  if (received.isEmpty()) {
                    waitUntil(
                        () -> PolicyService.PREPARE_REDACTION.call(store, ADMIN, List.of(secret)));
                    PolicyService.REDACT.call(store, ADMIN, List.of(secret));
                  }
                  received.add(object.id());
                }));
    assertThat(received).isNotEmpty().doesNotContain(secret);
  }

  private void redactTexts(String... texts) {
    List<BlobId> blobs =
        Stream.of(texts).map(text -> new BlobId(Digest.compute(text.getBytes(UTF_8)))).toList();
    waitUntil(() -> PolicyService.PREPARE_REDACTION.call(store, ADMIN, blobs));
    PolicyService.REDACT.call(store, ADMIN, blobs);
  }

  @Test
  void largeBlobThatWasRedactedWhileAbsentCannotBeUploaded() {
    String text = "large secret".repeat(200_000);
    redactTexts(text);

    assertFailsWith(ErrorCode.REDACTED, () -> Lands.uploadBlob(store, text.getBytes(UTF_8)));
  }

  @Test
  void squashLandsAStackThatRemovesItsRedactedFile() {
    ChangesetId lower =
        store.createDraft(
            ADMIN, createChange(GENESIS, writeText("env", "secret"), writeText("kept", "text")));
    ChangesetId upper = store.createDraft(ADMIN, createChange(lower, FileEdit.deleteFile("env")));
    redactTexts("secret");

    assertFailsWith(ErrorCode.REDACTED, () -> Lands.landDraft(store, upper));
    assertFailsWith(
        ErrorCode.REDACTED,
        () ->
            store.land(
                ADMIN, new LandRequest.OfDraft("lower", lower, List.of(), List.of(), "Add")));
    assertThat(
            store.land(ADMIN, new LandRequest.OfDraft("upper", upper, List.of(), List.of(), "Add")))
        .isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void rebaseFollowsARenameBesideADeletedRedactedFile() {
    String text = "1\n2\n3\n4\n5\n6\n7\n8\n";
    String secret = "secret\nsecret\n";
    ChangesetId base = landOnTip(store, writeText("old", text), writeText("env", secret));
    ChangesetId draft =
        store.createDraft(ADMIN, createChange(base, writeText("old", "0\n" + text)));
    ChangesetId onto =
        landOnTip(
            store,
            FileEdit.deleteFile("old"),
            FileEdit.deleteFile("env"),
            writeText("new", text + "9\n"));
    redactTexts(secret);

    ChangesetId rebased =
        new DraftRewriter(store).rebaseDraft(ADMIN, draft, new Revision.Id(onto), List.of());

    assertThat(Lands.diffWithParent(store, rebased)).isEqualTo(Lands.toPaths("new"));
  }

  @Test
  void redactionCoversTheMergedBlobOfAConflictAndNoBlobThatASenderNames() {
    ChangesetId base = landOnTip(store, writeText("env", "1\n"), writeText("readme", "public"));
    waitUntil(() -> PolicyChange.READ_BASE.call(store, ADMIN, true).supportsApply());
    ChangesetId draft = store.createDraft(ADMIN, createChange(base, writeText("env", "2\n")));
    ChangesetId leak = landOnTip(store, writeText("env", "secret\n"));
    ConflictException conflict =
        catchThrowableOfType(
            ConflictException.class,
            () ->
                new DraftRewriter(store)
                    .rebaseDraft(ADMIN, draft, new Revision.Id(leak), List.of()));
    BlobId merged = BlobId.parse(requireNonNull(conflict.getConflicts().getFirst().merged()));
    BlobId readme = new BlobId(Digest.compute("public".getBytes(UTF_8)));
    MergeSources.RECORD.call(
        store,
        writer,
        List.of(
            new MergeSources(
                readme, List.of(new BlobId(Digest.compute("secret\n".getBytes(UTF_8)))))));
    MergeSources.RECORD.call(store, writer, List.of(MergeSources.ofDisclosure(readme)));
    landOnTip(store, writeText("env", "3\n"), writeText("readme", "later"));
    assertThat(new String(store.readContent(merged), UTF_8)).contains("secret");

    redactTexts("secret\n");

    assertFailsWith(ErrorCode.REDACTED, () -> store.readObject(merged));
    assertThat(store.readContent(readme)).isEqualTo("public".getBytes(UTF_8));
    PolicyService.UNREDACT.call(store, ADMIN, List.of(merged));
    assertThat(store.readContent(merged)).isNotEmpty();
  }

  @Test
  void cleanedVersionOfARedactedLargeFileLandsAndLeavesTheOtherChunksRedacted() {
    String secretChunk = "s".repeat(Manifest.CHUNK_BYTES);
    String remainder = "r".repeat(Manifest.CHUNK_BYTES) + "end";
    landOnTip(store, writeText("large", secretChunk + remainder));
    landOnTip(store, FileEdit.deleteFile("large"));
    redactTexts(secretChunk + remainder);
    String cleaned = "c".repeat(Manifest.CHUNK_BYTES) + remainder;

    landOnTip(store, writeText("large", cleaned));

    assertThat(Blobs.readBytes(store, Lands.readFileAtMain(store, "large").blob()))
        .isEqualTo(cleaned.getBytes(UTF_8));
    assertFailsWith(
        ErrorCode.REDACTED,
        () -> store.readObject(new BlobId(Digest.compute(secretChunk.getBytes(UTF_8)))));
  }

  @Test
  void redactionCoversACleanMergeThatAConflictNamesButNotOneThatTheTipHas() {
    String lines = "\na\nb\nc\n%sd\ne\nf\n";
    Function<String, FileEdit> writeEnv = text -> writeText("env", text);
    ChangesetId base = landOnTip(store, writeEnv.apply("1" + lines.formatted("") + "1"));
    waitUntil(() -> PolicyChange.READ_BASE.call(store, ADMIN, true).supportsApply());
    ChangesetId lower =
        store.createDraft(
            ADMIN, createChange(base, writeEnv.apply("2" + lines.formatted("") + "1")));
    ChangesetId upper =
        store.createDraft(
            ADMIN, createChange(lower, writeEnv.apply("2" + lines.formatted("") + "2")));
    String leaked = "1" + lines.formatted("secret\n") + "3";
    ChangesetId leak = landOnTip(store, writeEnv.apply(leaked));
    ConflictException.Conflict conflict =
        catchThrowableOfType(
                ConflictException.class,
                () ->
                    new DraftRewriter(store)
                        .rebaseDraft(ADMIN, upper, new Revision.Id(leak), List.of()))
            .getConflicts()
            .getFirst();
    MergeSources.RECORD.call(
        store,
        ADMIN,
        List.of(
            new MergeSources(
                new BlobId(Digest.compute("cleaned".getBytes(UTF_8))),
                List.of(new BlobId(Digest.compute(leaked.getBytes(UTF_8)))))));
    MergeSources.RECORD.call(
        store,
        ADMIN,
        List.of(MergeSources.ofDisclosure(new BlobId(Digest.compute("cleaned".getBytes(UTF_8))))));
    landOnTip(store, writeEnv.apply("cleaned"));

    redactTexts(leaked);
    redactTexts("another secret");

    for (String id : Arrays.asList(conflict.ours(), conflict.merged())) {
      assertFailsWith(ErrorCode.REDACTED, () -> store.readObject(BlobId.parse(requireNonNull(id))));
    }
    assertThat(Blobs.readBytes(store, Lands.readFileAtMain(store, "env").blob()))
        .isEqualTo("cleaned".getBytes(UTF_8));
  }

  @Test
  void redactionLeavesACleanMergeThatNoConflictNamed() {
    String lines = "\na\nb\nc\nd\ne\nf\n";
    ChangesetId base = landOnTip(store, writeText("env", "secret" + lines + "1"));
    waitUntil(() -> PolicyChange.READ_BASE.call(store, ADMIN, true).supportsApply());
    ChangesetId lower =
        store.createDraft(ADMIN, createChange(base, writeText("env", "vault" + lines + "1")));
    ChangesetId upper = store.createDraft(ADMIN, createChange(lower, writeText("readme", "text")));
    ChangesetId onto = landOnTip(store, writeText("env", "secret" + lines + "2"));
    Lands.landDraft(
        store,
        new DraftRewriter(store).rebaseDraft(ADMIN, upper, new Revision.Id(onto), List.of()));
    BlobId cleaned = Lands.readFileAtMain(store, "env").blob().id();
    landOnTip(store, writeText("env", "later"));

    redactTexts("secret" + lines + "1", "secret" + lines + "2");

    assertThat(store.readContent(cleaned)).isEqualTo(("vault" + lines + "2").getBytes(UTF_8));
  }
}
