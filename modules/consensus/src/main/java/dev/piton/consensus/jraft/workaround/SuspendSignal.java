package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.core.NodeImpl;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;

/**
 * Keeps the JVM's handler of SIGUSR2, with which Flight Recorder suspends a thread to sample it.
 * The static initializer of {@link NodeImpl} replaces it with one that writes files into the
 * working directory, and no option disables that. Thread-safe.
 */
public final class SuspendSignal {
  private static boolean isLibraryInitialized;

  private SuspendSignal() {}

  /**
   * Initializes {@link NodeImpl}, then restores the handler. Uses reflection because javac's
   * warning about {@code sun.misc.Signal} cannot be suppressed.
   */
  public static synchronized void initializeLibrary() {
    if (isLibraryInitialized) {
      return;
    }
    try {
      Class<?> signalClass = Class.forName("sun.misc.Signal");
      Class<?> handlerClass = Class.forName("sun.misc.SignalHandler");
      Method replaceHandler = signalClass.getMethod("handle", signalClass, handlerClass);
      Object signal = signalClass.getConstructor(String.class).newInstance("USR2");
      Object jvmHandler =
          replaceHandler.invoke(null, signal, handlerClass.getField("SIG_IGN").get(null));
      MethodHandles.lookup().ensureInitialized(NodeImpl.class);
      replaceHandler.invoke(null, signal, jvmHandler);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot restore the JVM's handler of signal=USR2", e);
    }
    isLibraryInitialized = true;
  }
}
