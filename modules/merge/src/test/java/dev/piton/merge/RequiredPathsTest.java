package dev.piton.merge;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.merge.Fixtures.assertFailure;
import static dev.piton.merge.Fixtures.toPaths;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static dev.piton.testing.InMemoryRepository.AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequiredPathsTest extends MergeTestBase {
  private static final Caller QUEUE = new Caller("queue", Scope.ADMIN, "queue-token");

  private final ChangesetId lower =
      createDraft(landFiles(writeText("api/f", "1")), writeText("api/lower", ""));
  private final ChangesetId upper =
      repository.createDraft(
          ADMIN, new Change(lower, AUTHOR, "upper", List.of(writeText("app", "")), toPaths("api")));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheAuthorRebasesPastAChangeOfARequiredPath(boolean isRebasedFirst) {
    landFiles(writeText("other", ""));
    ChangesetId draft =
        isRebasedFirst ? rewrites.rebaseDraft(QUEUE, upper, Revision.main()) : upper;
    landFiles(writeText("api/f", "2"));

    assertFailure(
        ErrorCode.CONFLICT,
        "require_unchanged=\"api\"",
        () -> rewrites.rebaseDraft(QUEUE, draft, Revision.main()));
    assertThat(readFiles(landDraft(rebaseDraft(draft)))).containsKey("app");
  }

  @Test
  void landOfALowerDraftViolatesNothing() {
    landFiles(writeText("other", ""));
    landDraft(rewrites.rebaseDraft(QUEUE, lower, Revision.main()));

    assertThat(getParent(rewrites.rebaseDraft(QUEUE, upper, Revision.main()))).isEqualTo(readTip());
  }
}
