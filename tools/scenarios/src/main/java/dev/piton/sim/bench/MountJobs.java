package dev.piton.sim.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.client.PitonClient;
import dev.piton.io.FileOperations;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.run.JobContainer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;

/**
 * Runs shell scripts as jobs, each in a container, and keeps a plain directory equal to main's tip,
 * against which their output is checked. Not thread-safe.
 */
final class MountJobs {
  private static final int EDITED_FILE_COUNT = 30;
  private static final int SOURCE_FILE_COUNT = 8;
  private static final int HEADER_COUNT = 40;

  /** A C project in the repository, with a directory on the include path for each header. */
  static final String PROJECT = "benchmark-project";

  private final BenchmarkOptions options;
  private final Commands commands;
  private final JobContainer container;
  private final PitonClient client;
  private final Random random = new Random(1);
  private final List<String> files = new ArrayList<>();
  private String tip = "";

  /** {@code client} does not go through the host, which therefore lacks what it lands. */
  MountJobs(BenchmarkOptions options, Commands hostCommands, PitonClient client)
      throws IOException {
    this.options = options;
    this.client = client;
    container = JobContainer.of(options.simulator(), options.executable());
    Map<String, String> variables = new HashMap<>(hostCommands.variables());
    JobContainer.isolateVariables(variables);
    variables.put("PITON", options.executable().toString());
    variables.put("WORK", options.workDirectory().toString());
    commands = new Commands(hostCommands.scratchDirectory(), variables);
  }

  /** Creates {@code $WORK/plain} and {@code $WORK/tip.tar} from Git, and lands {@link #PROJECT}. */
  void prepareFiles(GitOrigin origin) throws IOException, InterruptedException {
    origin.runGit(
        "archive", "-o", options.workDirectory().resolve("tip.tar").toString(), GitOrigin.MAIN);
    runScript("mkdir \"$WORK/plain\" && tar xf \"$WORK/tip.tar\" -C \"$WORK/plain\"");
    FileCatalog.read(origin).files().stream()
        .filter(path ->
            Files.isRegularFile(getPlainDirectory().resolve(path), LinkOption.NOFOLLOW_LINKS))
        .forEach(files::add);
    landFiles(createProject());
  }

  private Path getPlainDirectory() {
    return options.workDirectory().resolve("plain");
  }

  private static Map<String, String> createProject() {
    Map<String, String> project = new HashMap<>();
    StringBuilder includes = new StringBuilder("#include <stdio.h>\n#include <stdlib.h>\n");
    for (int index = 0; index < HEADER_COUNT; index++) {
      project.put(
          "%s/include/%d/part%d.h".formatted(PROJECT, index, index),
          "static inline int scale%d(int value) { return value * %d %% 1009; }\n"
              .formatted(index, index + 2));
      includes.append("#include \"part%d.h\"\n".formatted(index));
    }
    StringBuilder main = new StringBuilder(includes + "int main(void) {\n  int sum = 0;\n");
    for (int index = 0; index < SOURCE_FILE_COUNT; index++) {
      project.put(
          "%s/unit%d.c".formatted(PROJECT, index),
          includes
              + "int compute%d(void) { return scale%d(%d); }\n".formatted(index, index, index + 1));
      main.append("  int compute%d(void);\n  sum += compute%d();\n".formatted(index, index));
    }
    project.put(PROJECT + "/main.c", main + "  printf(\"%d\\n\", sum);\n}\n");
    project.put(
        PROJECT + "/Makefile",
        "CFLAGS = $(addprefix -I,$(wildcard include/*))\nmain: $(patsubst %.c,%.o,$(wildcard *.c))\n");
    return project;
  }

  /** Moves main by edits that are spread over the repository, and returns the new tip. */
  String landEdits() throws IOException {
    Map<String, String> edits = new HashMap<>();
    for (int index = 0; index < EDITED_FILE_COUNT; index++) {
      edits.put(files.get(random.nextInt(files.size())), (random.nextLong() + "\n").repeat(150));
    }
    landFiles(edits);
    return tip;
  }

  private void landFiles(Map<String, String> texts) throws IOException {
    List<FileEdit> edits = new ArrayList<>();
    for (Map.Entry<String, String> text : texts.entrySet()) {
      edits.add(FileEdit.writeText(text.getKey(), text.getValue()));
      Path file = getPlainDirectory().resolve(text.getKey());
      Files.createDirectories(requireNonNull(file.getParent()));
      Files.writeString(file, text.getValue());
    }
    Change change =
        Change.of(
            client.readMain().changeset(), "Benchmark <benchmark@example.com>", "Edit", edits);
    LandResult result =
        client.land(
            client.getCaller(), new LandRequest.OfChange(UUID.randomUUID().toString(), change));
    if (!(result instanceof LandResult.Landed landed)) {
      throw new IOException("a land ended with result=" + result);
    }
    tip = landed.changeset().toString();
  }

  String getTip() {
    return tip;
  }

  List<String> getFiles() {
    return files;
  }

  /** Returns a script that reads a seeded share of {@code candidates}, and prints one checksum. */
  String createReader(String name, List<String> candidates, int percent) throws IOException {
    List<String> chosen = new ArrayList<>(candidates);
    Collections.shuffle(chosen, new Random(percent));
    chosen =
        chosen.stream()
            .limit(Math.max(1, chosen.size() * percent / 100))
            .map(RepositoryPath::of)
            .sorted()
            .map(Object::toString)
            .toList();
    Files.write(options.workDirectory().resolve(name), String.join("\0", chosen).getBytes(UTF_8));
    return "xargs -0 cksum -- <\"$WORK/" + name + "\" | cksum";
  }

  /** Returns what {@code script} prints in the plain directory. */
  String runInPlainDirectory(String script) throws IOException, InterruptedException {
    return runScript("cd \"$WORK/plain\"; " + script).output();
  }

  /** The script starts in the job directory, and {@code $TIP} is main's tip. */
  Commands.Result runScript(String script, String... prefix)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            container.wrapCommand(
                List.of("sh", "-ec", "TIP=" + tip + "; " + script),
                options.jobDirectory(),
                requireNonNull(commands.variables().get("PITON_URL"))));
    command.add(1, options.workDirectory().toString());
    Commands.Result result =
        commands.runCommand(options.jobDirectory(), Commands.buildCommand(command, prefix));
    FileOperations.deleteRecursively(options.jobDirectory().resolve("job"));
    if (!result.errors().isEmpty()) {
      throw new IOException(
          "script=" + script + " reported: " + result.errors().lines().findFirst().orElse(""));
    }
    return result;
  }
}
