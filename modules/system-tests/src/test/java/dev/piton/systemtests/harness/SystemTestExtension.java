package dev.piton.systemtests.harness;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.reflect.Method;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/**
 * Applies to every system test, through {@code META-INF/services}. It adds a {@link FailureReport}
 * to each failure, and closes what a class has left open. One JVM runs one test at a time.
 */
public final class SystemTestExtension
    implements BeforeAllCallback,
        BeforeEachCallback,
        TestExecutionExceptionHandler,
        LifecycleMethodExecutionExceptionHandler {
  static {
    startSession();
    Runtime.getRuntime().addShutdownHook(new Thread(SystemTestExtension::closeResources));
  }

  /**
   * Linux shares the CPU equally among sessions, and each node has its own. In Maven's session, all
   * test JVMs and their commands together would get the share of one node.
   */
  @SuppressWarnings("restricted")
  private static void startSession() {
    Linker linker = Linker.nativeLinker();
    try {
      // It fails only for the leader of a process group, which then keeps its session.
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setsid"), FunctionDescriptor.of(JAVA_INT))
          .invoke();
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call setsid", e);
    }
  }

  private static void closeResources() {
    RunningCommand.closeAll();
    ScratchDirectory.listOpenDirectories().forEach(ScratchDirectory::close);
    FailureReport.discardLogs();
  }

  /** JUnit closes a context's store after the class's own callbacks. */
  @Override
  public void beforeAll(ExtensionContext context) {
    if (context.getEnclosingTestClasses().isEmpty()) {
      AutoCloseable resources = SystemTestExtension::closeResources;
      context.getStore(ExtensionContext.Namespace.create(getClass())).put("resources", resources);
    }
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    FailureReport.discardLogs();
  }

  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    if (failure instanceof TestAbortedException) {
      throw failure;
    }
    String invocation = context.getUniqueId().replaceAll(".*#(\\d+)]$|.*", "$1");
    String name =
        context.getRequiredTestClass().getSimpleName()
            + context.getTestMethod().map(Method::getName).map("."::concat).orElse("")
            + (invocation.isEmpty() ? "" : "-" + invocation);
    Path directory = Distribution.getCheckout().resolve("target/failed-tests").resolve(name);
    throw FailureReport.describeFailure(failure, directory);
  }

  @Override
  public void handleBeforeAllMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    handleTestExecutionException(context, failure);
  }

  @Override
  public void handleBeforeEachMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    handleTestExecutionException(context, failure);
  }

  @Override
  public void handleAfterEachMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    handleTestExecutionException(context, failure);
  }
}
