package dev.piton.sim.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * A workspace of about 5,000 files, and a Git repository whose one commit has only those.
 *
 * @param files the regular files among them
 */
record WorkspacePair(List<String> paths, List<String> files, Path workspace, Path workTree) {
  static final String GIT_COMMIT =
      "git -c user.name=Benchmark -c user.email=benchmark@example.com -c gc.auto=0 commit -qam files";

  private static final int FILE_COUNT = 5000;

  static WorkspacePair create(
      BenchmarkOptions options, GitOrigin origin, Commands commands, FileCatalog catalog)
      throws IOException, InterruptedException {
    List<String> paths = catalog.selectDirectories(FILE_COUNT);
    Path workspace = Files.createTempDirectory(options.jobDirectory(), "workspace");
    Path workTree = Files.createTempDirectory(options.jobDirectory(), "work-tree");
    for (Path directory : List.of(workspace, workTree)) {
      commands.runCommand(
          directory,
          Commands.buildCommand(paths, options.executable().toString(), "checkout", "--", "."));
    }
    origin
        .commands()
        .runCommand(
            workTree,
            List.of("sh", "-ec", "rm -r .piton; git init -q; git add -Af; " + GIT_COMMIT));
    List<String> files =
        catalog.files().stream()
            .filter(file -> Files.isRegularFile(workspace.resolve(file), LinkOption.NOFOLLOW_LINKS))
            .toList();
    return new WorkspacePair(paths, files, workspace, workTree);
  }

  void editFiles(List<String> editedFiles) throws IOException {
    for (String file : editedFiles) {
      Files.writeString(workspace.resolve(file), "\n", StandardOpenOption.APPEND);
      Files.writeString(workTree.resolve(file), "\n", StandardOpenOption.APPEND);
    }
  }
}
