package dev.piton.query.patch;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.query.Fixtures.createLines;
import static dev.piton.query.Fixtures.writeBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.Manifest;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.Fixtures;
import dev.piton.query.RepositoryQueries;
import dev.piton.query.read.Interruptions;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies each patch to a Git index, and compares the index with the repository. */
class PatchWriterTest {
  private final InMemoryRepository repository = new InMemoryRepository();
  private final Queries queries = new RepositoryQueries(repository, "epoch");

  @TempDir private Path directory;

  @BeforeEach
  void createGitRepository() throws InterruptedException {
    try {
      runGit(new byte[0], "init", "--quiet");
    } catch (IOException e) {
      Assumptions.abort("git is not installed: " + e.getMessage());
    }
  }

  @Test
  void gitAppliesEveryKindOfChangeInBothDirections() throws Exception {
    byte[] noise = new byte[Manifest.CHUNK_BYTES + 3];
    new Random(1).nextBytes(noise);
    String oddName = " a \"b\"\\\n\té";
    repository.landFiles(
        writeText("empty", ""),
        writeText("no newline", "a\nb"),
        writeText("crlf", "a\r\nb\r\n"),
        writeText(oddName, "1\n"),
        writeText("mode", "m\n"),
        writeText("to-link", "t"),
        writeText("to-directory", "d\n"),
        writeText("to-binary", "text\n"),
        writeText("emptied", "x\n"),
        writeText("mode and content", "1\n"),
        writeText("deleted binary", "\0"),
        writeBytes("link", "x".getBytes(UTF_8), FileMode.SYMLINK),
        writeBytes("noise", noise, FileMode.FILE),
        writeSubmodule("1"));
    assertPatchApplies(0, 1);
    repository.landFiles(
        deleteFile("empty"),
        writeText("no newline", "A\nb"),
        writeText("crlf", "a\r\nB\r\n"),
        writeText(oddName, "2"),
        writeBytes("mode", "m\n".getBytes(UTF_8), FileMode.EXECUTABLE),
        writeBytes("to-link", "t".getBytes(UTF_8), FileMode.SYMLINK),
        deleteFile("to-directory"),
        writeText("to-directory/f", ""),
        writeText("to-binary", "\0\1"),
        writeText("emptied", ""),
        writeBytes("mode and content", "2\n".getBytes(UTF_8), FileMode.EXECUTABLE),
        deleteFile("deleted binary"),
        writeBytes("link", "y".getBytes(UTF_8), FileMode.SYMLINK),
        writeText("noise", "quiet\n"),
        writeSubmodule("2"));
    assertPatchApplies(1, 2);
    assertPatchApplies(2, 1);
    assertPatchApplies(1, 0);
  }

  @Test
  void gitAppliesRandomTextEdits() throws Exception {
    Random random = new Random(2);
    String[] texts = new String[20];
    Arrays.setAll(texts, index -> createLines("line", 3 * index));
    for (int sequence = 1; sequence <= 5; sequence++) {
      Arrays.setAll(texts, index -> Fixtures.mutateText(texts[index], random));
      repository.landFiles(
          IntStream.range(0, texts.length)
              .mapToObj(index -> writeText("f" + index, texts[index]))
              .toList());
      assertPatchApplies(sequence - 1, sequence);
    }
  }

  @Test
  void gitAppliesRenamesInBothDirections() throws Exception {
    String oddName = " a \"b\"\\\n\té";
    String binary = "\0" + createLines("binary", 40);
    repository.landFiles(
        writeText("moved", createLines("moved", 5000)),
        writeText("edited", createLines("edited", 40)),
        writeText("to-directory", createLines("directory", 40)),
        writeText("mode", "mode\n"),
        writeText("binary", binary),
        writeText(oddName, "odd\n"),
        writeText("with space", createLines("space", 40)),
        writeText("to-link", "target"),
        writeBytes("link", "x".getBytes(UTF_8), FileMode.SYMLINK));
    assertPatchApplies(0, 1, true);
    List<FileEdit> edits = new ArrayList<>();
    Stream.of(
            "moved",
            "edited",
            "to-directory",
            "mode",
            "binary",
            oddName,
            "with space",
            "to-link",
            "link")
        .forEach(path -> edits.add(deleteFile(path)));
    edits.addAll(
        List.of(
            writeText("a/moved", createLines("moved", 5000)),
            writeText("z/other", createLines("edited", 38)),
            writeText("to-directory/f", createLines("directory", 40)),
            writeBytes("z/mode", "mode\n".getBytes(UTF_8), FileMode.EXECUTABLE),
            writeText("z/binary", binary + "more"),
            writeText("z/" + oddName, "odd\n"),
            writeText("z/with space ", createLines("space", 41)),
            writeBytes("z/to-link", "target".getBytes(UTF_8), FileMode.SYMLINK),
            writeBytes("z/link", "x".getBytes(UTF_8), FileMode.SYMLINK)));
    repository.landFiles(edits);

    for (String patch : List.of(assertPatchApplies(1, 2, true), assertPatchApplies(2, 1, true))) {
      assertThat(patch.lines().filter(line -> line.startsWith("rename from "))).hasSize(8);
      assertThat(patch).hasSizeLessThan(4000);
    }
    List<DiffPage.File> files =
        Fixtures.readAllPages(
            2,
            page ->
                queries.diffFiles(new Revision.Sequence(1), Revision.main(), List.of(), true, page),
            DiffPage::files);
    assertThat(files)
        .hasSize(10)
        .contains(
            new DiffPage.File(
                RepositoryPath.of("z/other"), DiffPage.File.RENAMED, RepositoryPath.of("edited")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"current/link", "old"})
  void gitAppliesARenamedSymlinkThatADirectoryReplaces(String target) throws Exception {
    repository.landFiles(writeBytes("current", "x".getBytes(UTF_8), FileMode.SYMLINK));
    assertPatchApplies(0, 1, true);
    repository.landFiles(
        deleteFile("current"),
        writeBytes(target, "x".getBytes(UTF_8), FileMode.SYMLINK),
        writeText("current/file", "file\n"));
    assertPatchApplies(1, 2, true);
    assertPatchApplies(2, 1, true);
  }

  @Test
  void diffOfLongFilesWithMovedBlocksChangesTheLinesThatGitChanges() throws Exception {
    Random random = new Random(3);
    for (int round = 0; round < 12; round++) {
      String oldText = createLines("line", 5000 + 25_000 * round);
      List<String> lines = new ArrayList<>(oldText.lines().toList());
      for (int count = 2 + random.nextInt(12); count > 0; count--) {
        int start = random.nextInt(lines.size() - 1000);
        Collections.rotate(
            lines.subList(start, random.nextInt(start + 1000, lines.size() + 1)),
            random.nextInt(-500, 500));
      }
      String newText = String.join("\n", lines) + "\n";
      Files.writeString(directory.resolve("f"), oldText);
      runGit(new byte[0], "add", "f");
      Files.writeString(directory.resolve("f"), newText);
      Revision from = new Revision.Id(repository.landFiles(writeText("f", oldText)).changeset());
      repository.landFiles(writeText("f", newText));
      ByteArrayOutputStream patch = new ByteArrayOutputStream();
      queries.writePatch(from, Revision.main(), List.of(), false, patch);

      assertThat(digestChangedLines(patch.toByteArray()))
          .as("round=%d", round)
          .isEqualTo(digestChangedLines(runGit(new byte[0], "diff")));
    }
  }

  private static Digest digestChangedLines(byte[] patch) {
    return Digest.compute(
        new String(patch, UTF_8)
            .lines()
            .filter(line -> line.startsWith("+line") || line.startsWith("-line"))
            .collect(Collectors.joining())
            .getBytes(UTF_8));
  }

  private static FileEdit writeSubmodule(String digit) {
    return FileEdit.of(
        RepositoryPath.of("module"),
        new TreeValue.Submodule(new GitCommitId(digit.repeat(40))),
        null);
  }

  private void assertPatchApplies(long from, long to) throws IOException, InterruptedException {
    assertPatchApplies(from, to, false);
  }

  private String assertPatchApplies(long from, long to, boolean findsRenames)
      throws IOException, InterruptedException {
    Revision target = new Revision.Sequence(to);
    ByteArrayOutputStream patch = new ByteArrayOutputStream();
    queries.writePatch(new Revision.Sequence(from), target, List.of(), findsRenames, patch);
    runGit(patch.toByteArray(), "apply", "--cached", "--whitespace=nowarn");

    List<String> actual = new ArrayList<>();
    for (String line :
        new String(runGit(new byte[0], "ls-files", "--stage", "-z"), UTF_8)
            .splitWithDelimiters("\0", 0)) {
      String[] fields = line.split("[ \t]", 4);
      if (fields.length == 4) {
        FileMode mode =
            Map.of(
                    "100644",
                    FileMode.FILE,
                    "100755",
                    FileMode.EXECUTABLE,
                    "120000",
                    FileMode.SYMLINK)
                .getOrDefault(fields[0], FileMode.SUBMODULE);
        String id =
            mode == FileMode.SUBMODULE
                ? fields[1]
                : Digest.compute(runGit(new byte[0], "cat-file", "blob", fields[1])).toString();
        actual.add(fields[3] + " " + mode + " " + id);
      }
    }
    assertThat(queries.listFiles(target, RepositoryPath.ROOT, true, PageRequest.FIRST).entries())
        .map(entry -> entry.path() + " " + entry.mode() + " " + entry.id())
        .containsExactlyInAnyOrderElementsOf(actual);
    return patch.toString(UTF_8);
  }

  private byte[] runGit(byte[] input, String... arguments)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(Stream.of("git"), Stream.of(arguments)).toList())
            .directory(directory.toFile())
            .redirectInput(Files.write(directory.resolve("input"), input).toFile())
            .redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("GIT_"));
    builder.environment().put("GIT_CONFIG_GLOBAL", "/dev/null");
    Process process = builder.start();
    byte[] output = process.getInputStream().readAllBytes();
    assertThat(process.waitFor()).as(() -> new String(output, UTF_8)).isZero();
    return output;
  }

  @Test
  void quotesDirectoryThatEndsWithSpace() throws IOException {
    RepositoryPath path = RepositoryPath.of("notes /empty");
    ByteArrayOutputStream patch = new ByteArrayOutputStream();

    PatchWriter.writeFile(path, null, path, PatchFile.of(FileMode.FILE, new byte[0]), 3, patch);

    assertThat(patch.toString(UTF_8))
        .startsWith("diff --git \"a/notes /empty\" \"b/notes /empty\"\n");
  }

  @Test
  void reportsStepsBeforeTheFirstByteOfLargeFile() throws IOException {
    RepositoryPath path = RepositoryPath.of("large");
    ByteArrayOutputStream patch = new ByteArrayOutputStream();
    List<Integer> sizesAtSteps = new ArrayList<>();
    PatchFile file =
        new PatchFile(
            FileMode.FILE,
            17 << 20,
            output -> {
              for (int index = 0; index < 17; index++) {
                output.write(new byte[1 << 20]);
              }
            });

    ScopedValue.where(Interruptions.STEP_LISTENER, () -> sizesAtSteps.add(patch.size()))
        .call(() -> {
          PatchWriter.writeFile(path, null, path, file, 3, patch);
          return true;
        });

    assertThat(Collections.frequency(sizesAtSteps, 0)).isEqualTo(17);
  }
}
