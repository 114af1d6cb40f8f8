package dev.piton.remote.pack;

import dev.piton.api.GitObject;
import dev.piton.model.git.GitCommitHeader;
import dev.piton.model.git.GitId;
import java.util.List;

/**
 * A parsed commit.
 *
 * @param parents none if the import's source lacked one
 */
public record CommitNode(GitObject.Commit commit, TreeRef tree, List<GitId> parents) {
  public static CommitNode of(GitObject.Commit commit) {
    GitCommitHeader header = GitCommitHeader.parse(commit.content());
    return new CommitNode(
        commit,
        new TreeRef(header.tree(), commit.root()),
        commit.isShallow() ? List.of() : header.parents());
  }

  public GitId getId() {
    return commit.id();
  }

  public long getMainSequence() {
    return commit.mainSequence();
  }
}
