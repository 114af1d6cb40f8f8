package dev.piton.merge;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.piton.api.Blobs;
import dev.piton.api.Change;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.query.ConflictException;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResolutionMarkersTest {
  /** Content that both sides have, as a test's data would. */
  private static final String SAMPLE = "<<<<<<< local\n=======\n>>>>>>> incoming\n1\n2\n";

  private static final RepositoryPath PATH = RepositoryPath.of("f");

  private final InMemoryRepository repository = new InMemoryRepository();
  private final DraftRewriter rewrites = new DraftRewriter(repository);
  private final ChangesetId base =
      repository.landFiles(writeText("f", SAMPLE + "base\n")).changeset();
  private final ChangesetId draft = createDraft(base, writeText("f", SAMPLE + "draft\n"));
  private final Revision onto =
      new Revision.Id(repository.landFiles(writeText("f", SAMPLE + "main\n")).changeset());

  private ChangesetId createDraft(ChangesetId parent, FileEdit edit) {
    return repository.createDraft(
        ADMIN, Change.of(parent, InMemoryRepository.AUTHOR, "draft", List.of(edit)));
  }

  private static FileEdit copyText(String path, String text) {
    return new FileEdit.Write(
        RepositoryPath.of(path), new FileEdit.Inline(text.getBytes(UTF_8)), null, PATH);
  }

  @Test
  void rejectsMarkersThatTheMergeWrote() {
    ConflictException conflict =
        catchThrowableOfType(
            ConflictException.class, () -> rewrites.rebaseDraft(ADMIN, draft, onto));
    BlobId merged = BlobId.parse(requireNonNull(conflict.getConflicts().getFirst().merged()));
    String text = new String(Blobs.readBytes(repository, repository.findBlob(merged)), UTF_8);

    for (List<FileEdit> resolutions :
        List.<List<FileEdit>>of(
            List.of(new FileEdit.Write(PATH, new FileEdit.Uploaded(merged), null, null)),
            List.of(writeText("f", text.replace("<<<<<<< local\ndraft\n=======\n", ""))),
            List.of(deleteFile("f"), copyText("g", text)))) {
      assertThatThrownBy(() -> rewrites.rebaseDraft(ADMIN, draft, onto, resolutions))
          .isInstanceOfSatisfying(
              PitonException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST))
          .hasMessageContaining("conflict markers");
    }
    assertThat(repository.getDrafts().listDrafts(DraftQuery.of(DraftState.OPEN)).drafts())
        .extracting(DraftEntry::changeset)
        .containsExactly(draft);
  }

  @Test
  void acceptsMarkersThatAreContent() {
    for (List<FileEdit> resolutions :
        List.<List<FileEdit>>of(
            List.of(writeText("f", SAMPLE + "<<<<<<< HEAD\n=======\n>>>>>>> topic\n")),
            List.of(deleteFile("f"), copyText("g", SAMPLE + "both\n")))) {
      ChangesetId rebased = rewrites.rebaseDraft(ADMIN, draft, onto, resolutions);
      ChangesetId extended = createDraft(rebased, writeText("f", SAMPLE.repeat(2)));

      assertThat(repository.readChangeset(extended).parent()).isEqualTo(rebased);
    }
  }
}
