package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.LandResult;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.commit.LandOutcome;
import dev.piton.workspace.commit.LandRequests;
import dev.piton.workspace.commit.WorkspaceLander;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LandTest extends WorkspaceFixture {
  @Test
  void landsChangesOfEverySizeAndMovesToTheResult() throws IOException {
    checkOut(Map.of("old", "file:" + LINES, "other", "file:1"));
    Files.move(getRoot().resolve("old"), getRoot().resolve("renamed"));
    Files.createSymbolicLink(getRoot().resolve("link"), Path.of("renamed"));
    writeFile("empty", "");
    writeFile("medium", "m".repeat(300_000));
    writeFile("large", "l".repeat((2 << 20) + 1));
    repository.landFiles(FileEdit.writeText("other", "2"));
    assertThat(land(createCommit("m")))
        .isEqualTo(
            new LandOutcome(new LandResult.Landed(repository.readMain().changeset(), 3), null));
    assertThat(readFiles().equals(readMainFiles())).isTrue();
    assertThat(readFiles().keySet())
        .containsExactly("empty", "large", "link", "medium", "other", "renamed");
    assertThat(listChanges()).isEmpty();
    assertThatThrownBy(() -> land(createCommit("another"))).hasMessageContaining("no changes");
  }

  @Test
  void requireUnchangedConflictsUntilTheWorkspaceIsUpdated() throws IOException {
    checkOut(Map.of("a/x", "file:1", "lib/api", "file:1"), "a");
    writeFile("a/x", "2");
    repository.landFiles(FileEdit.writeText("lib/api", "2"));
    CommitRequest request =
        new CommitRequest(
            InMemoryRepository.ADMIN,
            InMemoryRepository.AUTHOR,
            "m",
            List.of(RepositoryPath.of("lib")),
            false);
    assertThat(land(request).result()).isInstanceOf(LandResult.Conflict.class);
    update(false);
    assertThat(land(request).result()).isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void landsDraftsAndRemainingChangesAsAStack() throws IOException {
    checkOut(Map.of("x", "file:1"));
    writeFile("x", "2");
    ChangesetId draft =
        runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("first")));
    assertThat(repository.readFiles(draft)).isEqualTo(Map.of("x", "file:2"));
    assertThat(listChanges()).isEmpty();
    writeFile("y", "3");
    land(createCommit("second"));
    assertThat(repository.readMain().sequence()).isEqualTo(3);
    assertThat(readMainFiles()).isEqualTo(Map.of("x", "file:2", "y", "file:3"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void responseToTheCommandsSecondAttemptIsNoReplay(boolean isDraft) throws IOException {
    checkOut(Map.of("x", "file:1"));
    writeFile("x", "2");
    if (isDraft) {
      runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("m")));
    }
    repository.interceptNextLand(land -> {
      // A changeset's time has a resolution of 1 ms.
      long sendMillis = System.currentTimeMillis();
      while (System.currentTimeMillis() <= sendMillis) {
        Thread.onSpinWait();
      }
      assertThat(land.get()).isInstanceOf(LandResult.Landed.class);
      return land.get();
    });
    LandResult result = land(createCommit("m")).result();
    LandResult.Landed expected = new LandResult.Landed(repository.readMain().changeset(), 2);
    assertThat(result).isEqualTo(expected);
    assertThat(land(createCommit("m")).result()).isEqualTo(expected.toReplay());
  }

  @Test
  void draftThatAnEarlierCommandLandedIsAReplay() throws IOException {
    checkOut(Map.of("x", "file:1"));
    writeFile("x", "2");
    ChangesetId draft = runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("m")));
    LandResult.Landed earlier =
        (LandResult.Landed)
            repository.land(InMemoryRepository.ADMIN, LandRequests.createDraftRequest(draft));
    assertThat(land(createCommit("m")).result()).isEqualTo(earlier.toReplay());
  }

  @Test
  void unknownOutcomeIsSettledByTheSameRequestDespiteLaterEdits() throws IOException {
    checkOut(Map.of("x", "file:1"));
    writeFile("x", "2");
    repository.interceptNextLand(land -> {
      assertThat(land.get()).isInstanceOf(LandResult.Landed.class);
      return new LandResult.Unknown("the reply was lost");
    });
    assertThat(land(createCommit("m")).result()).isInstanceOf(LandResult.Unknown.class);
    writeFile("x", "3");
    assertThatThrownBy(() -> update(false)).hasMessageContaining("not settled");
    repository.interceptNextLand(_ -> {
      throw PitonException.overloaded("shed");
    });
    assertThat(land(createCommit("m")).result()).isInstanceOf(LandResult.Unknown.class);
    assertThat(land(createCommit("m")).warning()).contains("not landed");
    assertThat(readMainFiles()).isEqualTo(Map.of("x", "file:2"));
    assertThat(readFiles()).isEqualTo(Map.of("x", "file:3"));
    assertThat(listChanges()).containsExactly("M x");
  }

  @ParameterizedTest
  @EnumSource
  void faultAtAnyCallLandsOnce(Failpoint.Fault fault) throws IOException {
    checkOut(Map.of("x", "file:", "other", "file:"));
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex++) {
      String content = Integer.toString(callIndex);
      writeFile("x", content);
      long sequence = repository.landFiles(FileEdit.writeText("other", content)).sequence();
      Failpoint failpoint = new Failpoint(fault, callIndex);
      wasReached =
          failpoint.runCommand(() ->
              runCommand(
                  failpoint,
                  workspace -> WorkspaceLander.landChanges(workspace, createCommit(content))));
      assertThat(land(createCommit(content)))
          .as("call %d", callIndex)
          .usingRecursiveComparison()
          .ignoringFields("result.isReplayed")
          .isEqualTo(
              new LandOutcome(
                  new LandResult.Landed(repository.readMain().changeset(), sequence + 1), null));
      assertThat(readFiles()).isEqualTo(Map.of("x", "file:" + content, "other", "file:" + content));
    }
  }
}
