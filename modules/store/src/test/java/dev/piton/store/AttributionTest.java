package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.landDraft;
import static dev.piton.store.Lands.landOnTip;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.LandResult;
import dev.piton.api.Lineage;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every subject whose action changed what lands is named, whatever lineage its client states. */
class AttributionTest extends ClusterTestBase {
  private static final Caller PROPOSER = new Caller("proposer", Scope.ADMIN, "");
  private static final Caller OTHER = new Caller("other", Scope.ADMIN, "");
  private static final Caller QUEUE = new Caller("queue", Scope.ADMIN, "");
  private static final String OLD_RULES = "1\n2\n3\n4\n5\n6\n7\n";
  private static final FileEdit NEW_RULE = writeText("rules", OLD_RULES + "rule\n");
  private static final FileEdit ENDPOINT = writeText("endpoint", "code");

  private ChangesetId base;

  @BeforeEach
  void landRules() {
    base = landOnTip(store, writeText("rules", OLD_RULES));
  }

  @Test
  void plainRebaseOfAStackHasNoEditor() {
    ChangesetId lower = store.createDraft(PROPOSER, createChange(base, NEW_RULE));
    ChangesetId upper =
        store.createDraft(
            PROPOSER,
            createChange(lower, writeText("rules", OLD_RULES.replace("4", "four") + "rule\n")));
    ChangesetId onto = landOnTip(store, writeText("rules", "0\n" + OLD_RULES));

    ChangesetId rebased = rebaseDraft(QUEUE, upper, onto);

    assertThat(Lineage.listEditors(store.readChangeset(readParent(rebased)))).isEmpty();
    assertThat(landAndListEditors(rebased)).isEmpty();
  }

  @Test
  void editsThatMainAlreadyHasMakeNoEditor() {
    ChangesetId lower = store.createDraft(PROPOSER, createChange(base, NEW_RULE));
    ChangesetId upper =
        store.createDraft(PROPOSER, createChange(lower, ENDPOINT, writeText("notes", "text")));
    ChangesetId onto = landOnTip(store, NEW_RULE, writeText("notes", "text"));

    assertThat(landAndListEditors(rebaseDraft(QUEUE, upper, onto))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"content", "addition", "omission", "message", "author", "guard"})
  void forgedRebaseNamesItsSubject(String difference) {
    Change original =
        new Change(
            base, "A <a@example.com>", "Add", List.of(NEW_RULE, ENDPOINT), Lands.toPaths("libs"));
    ChangesetId draft = store.createDraft(PROPOSER, original);
    List<FileEdit> files = new ArrayList<>(listStoredEdits(draft));
    switch (difference) {
      case "content" -> files.set(0, writeText("endpoint", "other code"));
      case "addition" -> files.add(writeText("extra", "text"));
      case "omission" -> files.removeLast();
      default -> {}
    }
    Change forged =
        new Change(
            base,
            difference.equals("author") ? "B <b@example.com>" : original.author(),
            difference.equals("message") ? "Approved" : original.message(),
            files,
            difference.equals("guard") ? List.of() : original.requireUnchanged());

    assertThat(landAndListEditors(replaceDraft(draft, claimRebase(forged, draft))))
        .containsExactly("other");
  }

  @Test
  void rebaseThatOmitsALowerDraftNamesItsSubject() {
    ChangesetId lower = store.createDraft(PROPOSER, createChange(base, NEW_RULE));
    ChangesetId upper = store.createDraft(PROPOSER, createChange(lower, ENDPOINT));
    Change alone = createChange(base, listStoredEdits(upper).getFirst());

    assertThat(landAndListEditors(replaceDraft(upper, claimRebase(alone, upper))))
        .containsExactly("other");
  }

  @Test
  void rebaseWhoseEditADraftAbsorbsNamesItsSubject() {
    ChangesetId draft = store.createDraft(PROPOSER, createChange(base, NEW_RULE, ENDPOINT));
    ChangesetId absorbing = store.createDraft(OTHER, createChange(base, NEW_RULE));

    assertThat(landAndListEditors(rebaseDraft(OTHER, draft, absorbing))).containsExactly("other");
  }

  @Test
  void rebaseWhoseEditAnEarlierChangesetAbsorbsNamesItsSubject() {
    ChangesetId withRule = landOnTip(store, NEW_RULE);
    ChangesetId tip = landOnTip(store, writeText("rules", OLD_RULES));
    ChangesetId draft = store.createDraft(PROPOSER, createChange(tip, NEW_RULE, ENDPOINT));

    assertThat(Lineage.listEditors(store.readChangeset(rebaseDraft(OTHER, draft, withRule))))
        .containsExactly("other");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementWithoutAPredecessorStaysNamedAfterARebase(boolean hasLineage) {
    ChangesetId draft = store.createDraft(PROPOSER, createChange(base, NEW_RULE));
    ChangesetId replacement =
        replaceDraft(
            draft, createChange(base, ENDPOINT).withLineage(hasLineage ? Lineage.ORIGINAL : null));

    ChangesetId rebased =
        rebaseDraft(QUEUE, replacement, landOnTip(store, writeText("notes", "text")));

    assertThat(landAndListEditors(rebased)).containsExactly("other");
  }

  @Test
  void landNamesTheSubjectOfADraftWithoutALineage() {
    ChangesetId draft = store.createDraft(PROPOSER, createChange(base, NEW_RULE));

    assertThat(
            landAndListEditors(replaceDraft(draft, createChange(base, ENDPOINT).withLineage(null))))
        .containsExactly("other");
  }

  @Test
  void plainRebaseCannotUndoAnAmendment() {
    ChangesetId draft = store.createDraft(PROPOSER, createChange(base, ENDPOINT));
    ChangesetId amended =
        store
            .getDrafts()
            .stageDraft(
                PROPOSER,
                createChange(base, NEW_RULE)
                    .withLineage(Lineage.ofRewrite(store, Lineage.Kind.AMENDMENT, draft)));
    publishDraft(PROPOSER, draft, amended);

    assertFailsWith(
        ErrorCode.CONFLICT,
        () ->
            replaceDraft(
                amended,
                claimRebase(createChange(base, listStoredEdits(draft).getFirst()), draft)));
  }

  private List<FileEdit> listStoredEdits(ChangesetId draft) {
    return Lands.readFiles(store, draft).stream()
        .map(file -> FileEdit.of(file.path(), file.value(), null))
        .toList();
  }

  private Change claimRebase(Change change, ChangesetId predecessor) {
    return change.withLineage(Lineage.ofRewrite(store, Lineage.Kind.REBASE, predecessor));
  }

  private ChangesetId replaceDraft(ChangesetId source, Change change) {
    ChangesetId staged = store.getDrafts().stageDraft(OTHER, change);
    publishDraft(OTHER, source, staged);
    return staged;
  }

  private void publishDraft(Caller caller, ChangesetId source, ChangesetId staged) {
    store
        .getDrafts()
        .updateDrafts(
            caller, new DraftUpdate.Publish(List.of(new DraftUpdate.Replacement(source, staged))));
  }

  private ChangesetId rebaseDraft(Caller caller, ChangesetId draft, ChangesetId onto) {
    return new DraftRewriter(store).rebaseDraft(caller, draft, new Revision.Id(onto), List.of());
  }

  private ChangesetId readParent(ChangesetId draft) {
    return requireNonNull(store.readChangeset(draft).parent());
  }

  private List<String> landAndListEditors(ChangesetId draft) {
    assertThat(landDraft(store, draft)).isInstanceOf(LandResult.Landed.class);
    Changeset landed = store.readChangeset(store.readMain().changeset());
    assertThat(Lineage.findProposer(landed)).isEqualTo("proposer");
    return Lineage.listEditors(landed);
  }

  @Test
  void editThatMainHasMakesNoEditorAboveADraftOfTheSameFile() {
    ChangesetId lower = store.createDraft(PROPOSER, createChange(base, NEW_RULE));
    ChangesetId upper =
        store.createDraft(
            PROPOSER,
            createChange(lower, writeText("rules", OLD_RULES + "rule\nmore\n"), ENDPOINT));

    assertThat(landAndListEditors(rebaseDraft(QUEUE, upper, landOnTip(store, ENDPOINT)))).isEmpty();
  }

  @Test
  void subjectThatEmptiedALowerDraftIsNamedOnceThatIsDropped() {
    ChangesetId lower = store.createDraft(PROPOSER, createChange(base, NEW_RULE));
    ChangesetId upper = store.createDraft(PROPOSER, createChange(lower, ENDPOINT));
    ChangesetId conflicting = landOnTip(store, writeText("rules", OLD_RULES + "other\n"));
    ChangesetId resolved =
        new DraftRewriter(store)
            .rebaseDraft(
                OTHER, upper, new Revision.Id(conflicting), List.of(writeText("rules", OLD_RULES)));
    ChangesetId tip = landOnTip(store, writeText("rules", OLD_RULES));

    assertThat(landAndListEditors(rebaseDraft(PROPOSER, resolved, tip))).containsExactly("other");
  }

  @Test
  void rebaseWhoseEditFollowsTheRenameOfADraftNamesItsSubject() {
    ChangesetId draft = store.createDraft(PROPOSER, createChange(base, NEW_RULE));
    FileEdit copy =
        new FileEdit.Write(
            RepositoryPath.of("moved"),
            new FileEdit.Inline(OLD_RULES.getBytes(UTF_8)),
            null,
            RepositoryPath.of("rules"));
    ChangesetId renaming =
        store.createDraft(OTHER, createChange(base, FileEdit.deleteFile("rules"), copy));

    assertThat(landAndListEditors(rebaseDraft(OTHER, draft, renaming))).containsExactly("other");
  }
}
