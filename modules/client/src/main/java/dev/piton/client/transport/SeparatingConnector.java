package dev.piton.client.transport;

import static java.util.Objects.requireNonNull;

import java.nio.channels.SelectableChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.eclipse.jetty.client.Destination;
import org.eclipse.jetty.io.ClientConnector;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Gives bulk connections half of the selectors, and the others the other half. A selector thread
 * decrypts a connection's data until its windows are full, while its other connections wait.
 * Thread-safe.
 */
class SeparatingConnector extends ClientConnector {
  private static final ScopedValue<Boolean> IS_BULK = ScopedValue.newInstance();

  @Override
  protected SelectorManager newSelectorManager() {
    return new Selectors(getExecutor(), getScheduler(), 2 * getSelectors());
  }

  private final class Selectors extends ClientSelectorManager {
    private final List<ManagedSelector> selectors = new CopyOnWriteArrayList<>();
    private final int[] connectionCounts = new int[2];

    Selectors(Executor executor, Scheduler scheduler, int selectorCount) {
      super(executor, scheduler, selectorCount);
    }

    @Override
    protected ManagedSelector newSelector(int id) {
      ManagedSelector selector = super.newSelector(id);
      selectors.add(selector);
      return selector;
    }

    @Override
    public void connect(SelectableChannel channel, Object context) {
      ScopedValue.where(IS_BULK, isBulk(context)).run(() -> super.connect(channel, context));
    }

    /** Jetty calls this for a channel that has connected at once. */
    @Override
    public void accept(SelectableChannel channel, Object context) {
      ScopedValue.where(IS_BULK, isBulk(context)).run(() -> super.accept(channel, context));
    }

    private static boolean isBulk(Object context) {
      return ConnectionPool.isBulk(
          (Destination) requireNonNull(((Map<?, ?>) context).get(Destination.CONTEXT_KEY)));
    }

    @Override
    protected synchronized ManagedSelector chooseSelector() {
      int half = IS_BULK.get() ? 1 : 0;
      return selectors.get(Math.floorMod(2 * connectionCounts[half]++ + half, selectors.size()));
    }
  }
}
