package dev.piton.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.git.JgitEnvironment;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.history.ContentDigest.Mode;
import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Audit;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.End;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.MainEntry;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.order.ClockAssumptions;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.ScriptedEdit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.eclipse.jgit.api.Git;
import org.eclipse.jgit.api.errors.GitAPIException;
import org.eclipse.jgit.lib.PersonIdent;

/** A Git repository of two commits, and builders for the records of histories over it. */
final class ScriptedHistory {
  static final String FIRST_TEXT = "one\ntwo\nthree\n";
  static final String SECOND_TEXT = "one\nTWO\nthree\n";
  static final String OTHER_TEXT = "other\n";
  static final long IMPORTED_COUNT = 2;

  private ScriptedHistory() {}

  /** Commit 1 adds {@code a/x} and {@code b/y}; commit 2 changes line 2 of {@code a/x}. */
  static void createRepository(Path directory) throws IOException, GitAPIException {
    JgitEnvironment.install(1);
    PersonIdent author = new PersonIdent("Developer", "developer@example.com");
    try (Git git = Git.init().setInitialBranch("main").setDirectory(directory.toFile()).call()) {
      Files.writeString(Files.createDirectory(directory.resolve("b")).resolve("y"), OTHER_TEXT);
      for (String text : List.of(FIRST_TEXT, SECOND_TEXT)) {
        Files.writeString(Files.createDirectories(directory.resolve("a")).resolve("x"), text);
        git.add().addFilepattern(".").call();
        git.commit().setAuthor(author).setCommitter(author).setMessage("change").call();
      }
    }
  }

  /** Returns a call from {@code startMillis} to 10 ms later. */
  static Call createCall(long startMillis, Outcome outcome) {
    return new Call(
        0,
        Phase.REPLAY,
        null,
        false,
        startMillis * 1000,
        startMillis * 1000,
        (startMillis + 10) * 1000,
        outcome,
        null);
  }

  static Position createPosition(long sequence) {
    return new Position(sequence, "id" + sequence);
  }

  static ScriptedEdit createAdd(String path, long seed) {
    return new ScriptedEdit(path, ScriptedEdit.Action.ADD, 100, seed);
  }

  static String getAddedText(ScriptedEdit add) {
    return new String(add.applyTo(new byte[0]), UTF_8);
  }

  static Merge createLanded(long startMillis, long base, long sequence, ScriptedEdit add) {
    return new Merge(
        createCall(startMillis, Outcome.OK),
        "key" + sequence,
        base,
        List.of(add),
        hashText(getAddedText(add)),
        1,
        createPosition(sequence),
        List.of(),
        List.of(),
        0);
  }

  /** Returns a merge that was not acknowledged. Its key is that of {@code sequence} in an audit. */
  static Merge createUnlanded(
      long startMillis, long base, long sequence, Outcome outcome, ScriptedEdit edit) {
    return new Merge(
        createCall(startMillis, outcome),
        "key" + sequence,
        base,
        List.of(edit),
        hashText(getAddedText(edit)),
        1,
        null,
        outcome == Outcome.CONFLICT ? List.of(edit.path()) : List.of(),
        List.of(),
        0);
  }

  static Read createCat(long startMillis, String path, Long sequence, String text) {
    return new Read(
        createCall(startMillis, Outcome.OK),
        Operation.CAT,
        List.of(path),
        null,
        sequence == null ? null : createPosition(sequence),
        hashText(text),
        1,
        0,
        null);
  }

  static Read createFailedCat(long startMillis, String path, Long pinned, Outcome outcome) {
    return new Read(
        createCall(startMillis, outcome),
        Operation.CAT,
        List.of(path),
        pinned,
        null,
        0,
        0,
        0,
        null);
  }

  static Read createCheckout(
      long startMillis, List<String> paths, long sequence, Map<String, String> textByPath) {
    ContentDigest digest = new ContentDigest();
    textByPath.forEach(
        (path, text) -> digest.addFile(path, Mode.FILE, hashText(text), text.length()));
    return new Read(
        createCall(startMillis, Outcome.OK),
        Operation.CHECKOUT,
        paths,
        null,
        createPosition(sequence),
        digest.getSum(),
        digest.getFileCount(),
        0,
        null);
  }

  static Read createBlame(long startMillis, String path, long sequence, long... ranges) {
    return new Read(
        createCall(startMillis, Outcome.OK),
        Operation.BLAME,
        List.of(path),
        null,
        createPosition(sequence),
        0,
        0,
        0,
        ranges);
  }

  /**
   * Writes the records, and unless {@code tip} is null an audit at 1 s that finds main to end
   * there.
   */
  static Path writeHistory(Path file, Long tip, HistoryRecord... records) throws IOException {
    try (HistoryWriter writer = new HistoryWriter(file, "test")) {
      Arrays.stream(records).forEach(writer::writeRecord);
      if (tip != null) {
        for (long sequence = IMPORTED_COUNT + 1; sequence <= tip; sequence++) {
          writer.writeRecord(
              new MainEntry(sequence, "id" + sequence, "id" + (sequence - 1), "key" + sequence));
        }
        writer.writeRecord(new Audit(1_000_000, tip));
      }
      writer.writeRecord(
          new End(
              1, 999_999, Arrays.stream(records).filter(Job.class::isInstance).count(), Map.of()));
    }
    return file;
  }

  static List<Promise> findViolatedPromises(
      Path repository, List<Path> histories, Duration clockError) throws IOException {
    Violations violations =
        HistoryChecker.checkHistories(
                repository, histories, new ClockAssumptions(clockError, 0), _ -> {}, _ -> {})
            .violations();
    return Stream.of(Promise.values()).filter(promise -> violations.getCount(promise) > 0).toList();
  }

  static long hashText(String text) {
    return ContentDigest.hashContent(text.getBytes(UTF_8));
  }
}
