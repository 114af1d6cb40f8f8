package dev.piton.server.http;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Caller;
import dev.piton.api.HostService;
import dev.piton.model.PitonException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The subjects of the host tokens that this node has just rejected, although it knows their
 * signature. Such a host serves nothing, and no list of hosts has it. Thread-safe.
 */
public final class RejectedHosts {
  private static final Logger LOG = LoggerFactory.getLogger(RejectedHosts.class);
  private static final int MAX_SUBJECT_COUNT = 1000;

  private final Cache<String, Boolean> subjects =
      Caffeine.newBuilder()
          .maximumSize(MAX_SUBJECT_COUNT)
          .expireAfterWrite(HostService.REPORT_LIFETIME)
          .executor(Runnable::run)
          .build();

  void recordRejection(Caller caller, PitonException rejection) {
    if (caller.isHost() && subjects.asMap().put(caller.subject(), true) == null) {
      LOG.warn("rejecting the hosts of subject={}: {}", caller.subject(), rejection.getMessage());
    }
  }

  public long countSubjects() {
    subjects.cleanUp();
    return subjects.asMap().keySet().stream().count();
  }
}
