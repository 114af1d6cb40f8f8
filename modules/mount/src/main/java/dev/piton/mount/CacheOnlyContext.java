package dev.piton.mount;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import dev.piton.model.PitonException;

/** Fails a read at its first need of the upstream, as admission control may. */
final class CacheOnlyContext implements RequestContext {
  @Override
  public Deadline getDeadline() {
    return Deadline.after(TIMEOUT);
  }

  @Override
  public void beginUpstreamWork() {
    throw PitonException.overloaded("a read missed the cache");
  }
}
