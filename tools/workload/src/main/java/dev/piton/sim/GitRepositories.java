package dev.piton.sim;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.lib.RepositoryCache;
import org.eclipse.jgit.storage.file.FileRepositoryBuilder;
import org.eclipse.jgit.util.FS;

/** Opens the Git repository of a simulation. */
public final class GitRepositories {
  private static final String MAIN = Constants.R_HEADS + "main";

  private GitRepositories() {}

  /** Opens a bare repository or a work tree. */
  public static Repository open(Path path) throws IOException {
    File gitDirectory = RepositoryCache.FileKey.resolve(path.toFile(), FS.DETECTED);
    if (gitDirectory == null) {
      throw new InvalidInputException("repository=" + path + " is not a Git repository");
    }
    return new FileRepositoryBuilder().setGitDir(gitDirectory).build();
  }

  /** Returns the ref that a simulation imports: main, or HEAD if there is no such branch. */
  public static String findBranch(Path path) throws IOException {
    try (Repository repository = open(path)) {
      return getBranch(repository);
    }
  }

  private static String getBranch(Repository repository) throws IOException {
    return repository.exactRef(MAIN) == null ? Constants.HEAD : MAIN;
  }

  /** Returns the last commit of {@link #findBranch}. */
  public static ObjectId resolveTip(Repository repository) throws IOException {
    ObjectId tip = repository.resolve(getBranch(repository));
    if (tip == null) {
      throw new InvalidInputException("repository=" + repository.getDirectory() + " has no commit");
    }
    return tip;
  }
}
