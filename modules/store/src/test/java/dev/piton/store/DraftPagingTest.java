package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Change;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.FileEdit;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DraftPagingTest extends ClusterTestBase {
  @Test
  void fillsPageOfManyPathsThatEachHaveManyDrafts() {
    List<String> paths = IntStream.range(0, 500).mapToObj(index -> "f" + index).toList();
    ChangesetId base = store.readMain().changeset();
    FileEdit[] edits = paths.stream().map(path -> writeText(path, "1")).toArray(FileEdit[]::new);
    List<ChangesetId> drafts =
        IntStream.range(0, 45)
            .mapToObj(index ->
                store.createDraft(ADMIN, Change.of(base, "author", "" + index, List.of(edits))))
            .toList();

    DraftQuery query =
        new DraftQuery(
            DraftState.OPEN, null, null, paths.stream().map(RepositoryPath::of).toList(), 4, null);

    assertThat(store.getDrafts().listDrafts(query).drafts())
        .map(DraftEntry::changeset)
        .isEqualTo(drafts.reversed().subList(0, 4));
  }
}
