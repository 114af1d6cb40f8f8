package dev.piton.sim.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Hashes and deletes the output of jobs that have ended, in processes of {@code
 * tools/native/inspect.c} that run only on an idle core. The newest request goes first, so that
 * under a backlog most files are still deleted before the kernel writes them. Thread-safe.
 */
final class OutputInspector implements AutoCloseable {
  /** The content hash of a file, or the digest of a checkout. */
  record Content(long digest, long fileCount, long sizeBytes) {}

  /** Any request may be repeated. Its result is cancelled if it never ran. */
  private record Request(String line, CompletableFuture<Content> result) {}

  private final Path tool;
  private final Path workDirectory;
  private final LongAdder cpuNanos = new LongAdder();

  // Guarded by this.
  private final Deque<Request> requests = new ArrayDeque<>();
  private final List<Worker> workers = new ArrayList<>();

  /** Jobs' directories are children of {@code workDirectory}, with no whitespace in their names. */
  OutputInspector(Path tool, Path workDirectory) {
    this.tool = tool;
    this.workDirectory = workDirectory;
  }

  /** Hashes the checkout {@code name} in {@code jobDirectory}, and then deletes the latter. */
  CompletableFuture<Content> consumeTree(Path jobDirectory, String name) throws IOException {
    return consumeOutput("tree", jobDirectory, name);
  }

  /** As {@link #consumeTree}, for a file. */
  CompletableFuture<Content> consumeFile(Path jobDirectory, String name) throws IOException {
    return consumeOutput("file", jobDirectory, name);
  }

  private CompletableFuture<Content> consumeOutput(String kind, Path jobDirectory, String name)
      throws IOException {
    CompletableFuture<Content> result = new CompletableFuture<>();
    var _ = result.whenComplete((_, _) -> addRequest(createDeletion(jobDirectory)));
    submitRequest(new Request(kind + " " + jobDirectory.getFileName() + "/" + name, result));
    return result;
  }

  void deleteDirectory(Path jobDirectory) throws IOException {
    submitRequest(createDeletion(jobDirectory));
  }

  private static Request createDeletion(Path jobDirectory) {
    return new Request("delete " + jobDirectory.getFileName(), new CompletableFuture<>());
  }

  private synchronized void submitRequest(Request request) throws IOException {
    if (workers.isEmpty()) {
      startWorkers("idle");
    }
    addRequest(request);
  }

  private synchronized void addRequest(Request request) {
    requests.push(request);
    notifyAll();
  }

  /** Returns the CPU time of all requests so far. */
  double getCpuSeconds() {
    return cpuNanos.sum() / 1e9;
  }

  /**
   * Runs the remaining requests at normal priority, since other programs may never leave a core
   * idle. It cancels those that remain after {@code timeout}. No job may run meanwhile.
   */
  synchronized void finishRequests(Duration timeout) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      List<Worker> idleWorkers = stopWorkers();
      if (!requests.isEmpty()) {
        startWorkers("normal");
      }
      // A stopped worker may still be in the callbacks of its last result.
      while (System.nanoTime() < deadlineNanos
          && ((!requests.isEmpty() && !workers.isEmpty())
              || workers.stream().anyMatch(worker -> worker.request != null)
              || idleWorkers.stream().anyMatch(worker -> worker.isCompleting))) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } finally {
      close();
    }
  }

  private synchronized void startWorkers(String priority) throws IOException {
    for (int count = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);
        count > 0;
        count--) {
      Worker worker =
          new Worker(
              new ProcessBuilder(tool.toString(), priority)
                  .directory(workDirectory.toFile())
                  .redirectError(ProcessBuilder.Redirect.INHERIT)
                  .start());
      workers.add(worker);
      Thread.ofPlatform().daemon().name("inspector").start(worker::serveRequests);
    }
  }

  private synchronized List<Worker> stopWorkers() {
    List<Worker> stopped = List.copyOf(workers);
    stopped.forEach(this::stopWorker);
    return stopped;
  }

  private synchronized void stopWorker(Worker worker) {
    if (workers.remove(worker)) {
      worker.process.toHandle().destroyForcibly();
      if (worker.request != null && !worker.isCompleting) {
        requests.push(worker.request);
      }
      notifyAll();
    }
  }

  /** Cancels the remaining requests. A later request starts new processes. */
  @Override
  public synchronized void close() {
    var _ = stopWorkers();
    while (!requests.isEmpty()) {
      requests.pop().result().cancel(false);
    }
  }

  private synchronized @Nullable Request takeRequest(Worker worker) throws InterruptedException {
    if (worker.request != null) {
      worker.request = null;
      worker.isCompleting = false;
      notifyAll();
    }
    while (workers.contains(worker) && requests.isEmpty()) {
      wait();
    }
    worker.request = workers.contains(worker) ? requests.pop() : null;
    return worker.request;
  }

  /** Returns false if the request of {@code worker} has passed to another. */
  private synchronized boolean beginCompletion(Worker worker) {
    worker.isCompleting = workers.contains(worker);
    return worker.isCompleting;
  }

  private final class Worker {
    final Process process;

    // Guarded by the inspector.
    @Nullable Request request;
    boolean isCompleting;

    Worker(Process process) {
      this.process = process;
    }

    void serveRequests() {
      try (OutputStream input = process.getOutputStream();
          BufferedReader output = process.inputReader(UTF_8)) {
        long previousCpuNanos = 0;
        for (Request next = takeRequest(this); next != null; next = takeRequest(this)) {
          input.write((next.line() + "\n").getBytes(UTF_8));
          input.flush();
          String response = output.readLine();
          if (response == null || !beginCompletion(this)) {
            return;
          }
          String[] fields = response.split(" ", 2);
          cpuNanos.add(Long.parseLong(fields[0]) - previousCpuNanos);
          previousCpuNanos = Long.parseLong(fields[0]);
          completeRequest(next, fields[1]);
        }
      } catch (IOException | InterruptedException _) {
        // The process has ended, and its request returns to the queue.
      } finally {
        stopWorker(this);
      }
    }
  }

  private static void completeRequest(Request request, String response) {
    String[] fields = response.split(" ", -1);
    if (fields[0].equals("error")) {
      request
          .result()
          .completeExceptionally(new IOException("cannot inspect the job's output: " + response));
    } else {
      request
          .result()
          .complete(
              new Content(
                  Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2])));
    }
  }
}
