package dev.piton.store;

import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.LandResult;
import dev.piton.api.RequestContext;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Lands of a draft whose request reaches its deadline before the store has admitted it. */
class LandDeadlineTest extends ClusterTestBase {
  /** Expires at its first wait, which is the one for reading the paths of a draft. */
  private static final class ExpiringRequest implements RequestContext {
    private boolean isExpired;
    private boolean hasGrantedTimeout;

    @Override
    public Deadline getDeadline() {
      isExpired = true;
      return Deadline.after(hasGrantedTimeout ? TIMEOUT : Duration.ZERO);
    }

    @Override
    public void grantTimeout(Duration timeout) {
      hasGrantedTimeout = true;
    }

    @Override
    public void checkDeadline() {
      if (isExpired && !hasGrantedTimeout) {
        throw PitonException.unavailable("the deadline has expired");
      }
    }
  }

  private LandResult landLargeDraft(RequestContext request) {
    String prefix = ("d".repeat(249) + "/").repeat(15);
    FileEdit[] files =
        IntStream.range(0, 800)
            .mapToObj(index -> FileEdit.writeText(prefix + index, ""))
            .toArray(FileEdit[]::new);
    ChangesetId draft = store.createDraft(ADMIN, createChange(GENESIS, files));
    return ScopedValue.where(RequestContext.CURRENT, request)
        .call(() -> Lands.landDraft(store, draft));
  }

  @Test
  void admittedLargeLandGetsItsOwnTimeout() {
    assertThat(landLargeDraft(new ExpiringRequest())).isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void landThatStartsAfterItsDeadlineIsShed() {
    ExpiringRequest request = new ExpiringRequest();
    request.isExpired = true;

    assertFailsWith(ErrorCode.OVERLOADED, () -> landLargeDraft(request));
    assertThat(store.readMain().sequence()).isZero();
  }
}
