package dev.piton.sim.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Git's fastest way to land: one persistent git fast-import process, which makes all queued commits
 * durable with one checkpoint. It has no network, no replica and no conflict check.
 */
final class FastImportQueue extends GitLandTarget {
  private record Request(Edit edit, CompletableFuture<String> receipt) {}

  /** Holds at most one request per writer. */
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();

  private final Path errorFile;
  private final Process process;
  private final Thread committer;

  FastImportQueue(GitOrigin origin) throws IOException, InterruptedException {
    super(origin, origin.directory().resolveSibling("queue.git"));
    errorFile = server.directory().resolve("fast-import.log");
    process =
        server
            .commands()
            .createBuilder(server.directory(), List.of("git", "fast-import", "--quiet"))
            .redirectError(errorFile.toFile())
            .start();
    committer = Thread.ofPlatform().daemon().name("fast-import").start(this::commitBatches);
  }

  @Override
  public String landEdit(Edit edit, long deadlineNanos) throws IOException, InterruptedException {
    Request request = new Request(edit, new CompletableFuture<>());
    requests.add(request);
    try {
      return request.receipt().get();
    } catch (ExecutionException e) {
      throw new IOException("git fast-import failed: " + Files.readString(errorFile).strip(), e);
    }
  }

  private void commitBatches() {
    OutputStream input = process.getOutputStream();
    BufferedReader output = process.inputReader(UTF_8);
    boolean isFirst = true;
    while (true) {
      List<Request> batch = new ArrayList<>();
      try {
        batch.add(requests.take());
        requests.drainTo(batch);
        for (Request request : batch) {
          writeCommit(input, request.edit(), isFirst);
          isFirst = false;
        }
        // Commands run in order, so the progress line follows the checkpoint's fsync.
        input.write("checkpoint\nprogress durable\n".getBytes(UTF_8));
        input.flush();
        if (output.readLine() == null) {
          throw new EOFException("git fast-import closed its output");
        }
        batch.forEach(request -> request.receipt().complete(request.edit().key()));
      } catch (IOException e) {
        batch.forEach(request -> request.receipt().completeExceptionally(e));
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  @Override
  public void close() {
    committer.interrupt();
    process.destroyForcibly().onExit().join();
  }
}
