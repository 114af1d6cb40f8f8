package dev.piton.workspace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.DraftEntry;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.Revision;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.LandOutcome;
import dev.piton.workspace.commit.WorkspaceLander;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** A repository and one workspace of it, driven as the commands drive them. */
abstract class WorkspaceFixture {
  static final String LINES = "1\n2\n3\n4\n5\n6\n7\n";

  final TestRepository repository = new TestRepository();
  final Map<String, String> environment = new HashMap<>(Map.of("GIT_CONFIG_NOSYSTEM", "1"));
  @TempDir Path parent;

  Path getRoot() {
    return parent.resolve("workspace");
  }

  void checkOut(Map<String, String> files, String... paths) {
    repository.replaceFiles(files);
    Checkout.checkOut(
        repository,
        new CheckoutRequest(
            getRoot(),
            Stream.of(paths).map(RepositoryPath::of).toList(),
            Revision.main(),
            true,
            parent));
  }

  void writeFile(String path, String content) throws IOException {
    TestFiles.writeFile(getRoot(), path, content);
  }

  Map<String, String> readFiles() throws IOException {
    return TestFiles.readFiles(getRoot());
  }

  Map<String, String> readMainFiles() {
    return repository.readFiles(repository.readMain().changeset());
  }

  <T> T runCommand(SystemCalls calls, Function<Workspace, T> command) {
    try (Workspace workspace = Workspace.open(getRoot(), () -> repository, calls, environment)) {
      return command.apply(workspace);
    }
  }

  <T> T runCommand(Function<Workspace, T> command) {
    return runCommand(SystemCalls.getNative(), command);
  }

  List<String> listChanges() {
    return runCommand(Workspace::getStatus).scan().changes().stream()
        .map(change ->
            (change.base() == null ? "A " : change.mode() == null ? "D " : "M ") + change.path())
        .toList();
  }

  List<ChangesetId> listOpenDrafts() {
    return repository.getDrafts().listDrafts(DraftQuery.of(DraftState.OPEN)).drafts().stream()
        .map(DraftEntry::changeset)
        .toList();
  }

  UpdateResult update(boolean keepsConflicts) {
    return runCommand(
        workspace -> workspace.update(UpdateRequest.of(Revision.main(), keepsConflicts)));
  }

  static CommitRequest createCommit(String message) {
    return new CommitRequest(
        InMemoryRepository.ADMIN, InMemoryRepository.AUTHOR, message, List.of(), false);
  }

  LandOutcome land(CommitRequest request) {
    return runCommand(workspace -> WorkspaceLander.landChanges(workspace, request));
  }

  void discardPaths(String... paths) {
    runCommand(workspace -> workspace.discardChanges(toPaths(paths), false));
  }

  void forcePath(String path) {
    runCommand(workspace -> {
      workspace.getMarks().addPaths(toPaths(path), true);
      return path;
    });
  }

  static CommitRequest createCommitOf(String message, String... paths) {
    return new CommitRequest(
        InMemoryRepository.ADMIN,
        InMemoryRepository.AUTHOR,
        message,
        List.of(),
        false,
        toPaths(paths));
  }

  static List<RepositoryPath> toPaths(String... paths) {
    return Stream.of(paths).map(RepositoryPath::of).toList();
  }

  void moveFile(String from, String to) throws IOException {
    Files.createDirectories(requireNonNull(getRoot().resolve(to).getParent()));
    Files.move(getRoot().resolve(from), getRoot().resolve(to));
  }

  void deleteFile(String path) throws IOException {
    TestFiles.deleteTree(getRoot().resolve(path));
  }

  List<String> listUnresolved() {
    return runCommand(Workspace::getStatus).unresolvedPaths().stream()
        .map(RepositoryPath::toString)
        .toList();
  }

  static CommitRequest createResolution(String... paths) {
    return new CommitRequest(
        InMemoryRepository.ADMIN,
        InMemoryRepository.AUTHOR,
        "resolved",
        List.of(),
        true,
        toPaths(paths));
  }

  void checkOutKeepingIgnored(boolean isClean, String... paths) {
    Checkout.checkOut(
        repository,
        new CheckoutRequest(getRoot(), toPaths(paths), Revision.main(), isClean, true, parent));
  }

  void maskWithPipe(String path) throws Exception {
    deleteFile(path);
    runProgram(List.of("mkfifo", path));
  }

  /** Runs Git on the workspace's files, with a repository beside them and the same environment. */
  String runGit(String... arguments) throws Exception {
    return runProgram(Stream.concat(Stream.of("git"), Stream.of(arguments)).toList());
  }

  private String runProgram(List<String> command) throws Exception {
    ProcessBuilder builder = new ProcessBuilder(command).directory(getRoot().toFile());
    builder.environment().keySet().retainAll(List.of("PATH"));
    builder.environment().put("GIT_DIR", parent.resolve("git").toString());
    builder.environment().put("GIT_WORK_TREE", getRoot().toString());
    builder.environment().putAll(environment);
    Process process = builder.redirectError(parent.resolve("stderr").toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(Files.readString(parent.resolve("stderr"))).isZero();
    return output;
  }

  /** Returns once a new file is younger than the workspace's state. */
  void waitForClockTick() throws IOException {
    waitForClockTick(getRoot().resolve(".piton/state"));
  }

  void waitForClockTick(Path file) throws IOException {
    FileTime changeTime = (FileTime) Files.getAttribute(file, "unix:ctime");
    Path probe = parent.resolve("clock");
    do {
      Files.deleteIfExists(probe);
    } while (Files.getLastModifiedTime(Files.createFile(probe)).compareTo(changeTime) <= 0);
    Files.delete(probe);
  }

  /** Returns once a new file is younger than every existing one by more than a rename can take. */
  void waitForLaterTime() throws IOException {
    Path probe = parent.resolve("clock");
    Instant deadline = Instant.now().plusMillis(60);
    while (Files.getLastModifiedTime(Files.createFile(probe)).toInstant().isBefore(deadline)) {
      Files.delete(probe);
      LockSupport.parkNanos(5_000_000);
    }
    Files.delete(probe);
  }

  void runShell(String script) throws Exception {
    runProgram(List.of("sh", "-ec", script));
  }

  List<String> readAllContents() throws IOException {
    List<String> contents = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(getRoot())) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        contents.add(new String(Files.readAllBytes(path), UTF_8));
      }
    }
    return contents;
  }
}
