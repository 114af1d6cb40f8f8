package dev.piton.store.land;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.Scope;
import dev.piton.model.BlobId;
import dev.piton.model.Changeset;
import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pins the stored digests: a retry must match the record that an earlier release wrote. */
class RequestDigestsTest {
  private static LandRequest createRequest(FileEdit.Content content) {
    FileEdit write = new FileEdit.Write(RepositoryPath.of("f"), content, FileMode.FILE, null);
    return new LandRequest.OfChange(
        "k", Change.of(Changeset.GENESIS_ID, "a", "m", List.of(write, FileEdit.deleteFile("g"))));
  }

  private static Digest hashHex(String hex) {
    return Digest.compute(HexFormat.of().parseHex(hex));
  }

  @Test
  void hashesInlineAndUploadedContentAlike() {
    byte[] content = {1};
    Digest blob = Digest.compute(content);
    Digest expected =
        hashHex(
            "01"
                + Changeset.GENESIS_ID
                + "0161"
                + "016d"
                + "00"
                + "016601"
                + blob
                + "010466696c65"
                + "00"
                + "016700");

    assertThat(RequestDigests.computeFingerprint(createRequest(new FileEdit.Inline(content))))
        .isEqualTo(expected);
    assertThat(
            RequestDigests.computeFingerprint(
                createRequest(new FileEdit.Uploaded(new BlobId(blob)))))
        .isEqualTo(expected);
  }

  @Test
  void hashesKeyWithSubject() {
    LandRequest request = new LandRequest.OfDraft("k", Changeset.GENESIS_ID);

    assertThat(RequestDigests.computeKey(new Caller("s", Scope.ADMIN, ""), request))
        .isEqualTo(hashHex("0173016b"));
  }
}
