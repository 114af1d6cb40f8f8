package dev.piton.client.transport;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs a virtual thread on the selector thread that made it runnable, and otherwise on the JDK's
 * carriers. A request is then read, served and written by one thread, and wakes no other.
 *
 * <p>The JDK has no public API for a scheduler, so this needs {@code --add-opens
 * java.base/java.lang=ALL-UNNAMED}. It is enabled by {@code -Dpiton.scheduler=inline}; otherwise
 * threads use the JDK's scheduler alone. Thread-safe.
 */
public final class InlineScheduler {
  private record JdkInternals(
      Executor scheduler, MethodHandle carrierGetter, Constructor<?> builderConstructor) {}

  private static final @Nullable JdkInternals JDK = findJdkInternals();

  private InlineScheduler() {}

  public static boolean isEnabled() {
    return JDK != null;
  }

  /** The virtual threads that these threads start inherit the scheduler. */
  public static Thread.Builder.OfVirtual createThreadBuilder() {
    if (JDK == null) {
      return Thread.ofVirtual();
    }
    try {
      Executor scheduler = InlineScheduler::scheduleContinuation;
      return (Thread.Builder.OfVirtual) JDK.builderConstructor().newInstance(scheduler);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create a virtual thread builder", e);
    }
  }

  private static void scheduleContinuation(Runnable continuation) {
    if (!(getCarrier() instanceof SelectorThread selector
        && selector.offerContinuation(continuation))) {
      submitToCarriers(continuation);
    }
  }

  static void submitToCarriers(Runnable continuation) {
    requireNonNull(JDK).scheduler().execute(continuation);
  }

  private static Thread getCarrier() {
    try {
      return (Thread) requireNonNull(JDK).carrierGetter().invokeExact();
    } catch (Throwable e) {
      throw new LinkageError("cannot get the carrier thread", e);
    }
  }

  private static @Nullable JdkInternals findJdkInternals() {
    if (!"inline".equals(System.getProperty("piton.scheduler"))) {
      return null;
    }
    try {
      Method schedulerGetter =
          Class.forName("java.lang.VirtualThread").getDeclaredMethod("defaultScheduler");
      Method carrierGetter = Thread.class.getDeclaredMethod("currentCarrierThread");
      Constructor<?> builderConstructor =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      AccessibleObject.setAccessible(
          new AccessibleObject[] {schedulerGetter, carrierGetter, builderConstructor}, true);
      return new JdkInternals(
          (Executor) schedulerGetter.invoke(null),
          MethodHandles.lookup().unreflect(carrierGetter),
          builderConstructor);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(
          "java_version=" + Runtime.version() + " lacks the internals of JDK 25's virtual threads",
          e);
    }
  }
}
