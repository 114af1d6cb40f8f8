package dev.piton.remote;

import dev.piton.api.GitObject;
import dev.piton.model.PathSelection;
import dev.piton.model.git.GitId;
import dev.piton.remote.pack.CommitNode;
import dev.piton.remote.wire.FetchRequest;
import dev.piton.remote.wire.ObjectFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The refs and objects that one URL shows to one request. Not thread-safe. */
interface Namespace {
  String HEAD = "HEAD";
  String MAIN = "refs/heads/main";

  /**
   * A ref.
   *
   * @param id null for the HEAD of an empty repository
   * @param peeledId the commit of an annotated tag
   */
  record Ref(String name, @Nullable GitId id, @Nullable GitId peeledId) {
    Ref(String name, @Nullable GitId id) {
      this(name, id, null);
    }
  }

  /**
   * What a fetch selects.
   *
   * @param otherObjects the trees, blobs and tags that the client named
   */
  record Wants(
      List<CommitNode> commits,
      List<GitObject> otherObjects,
      ObjectFilter filter,
      @Nullable PathSelection hint) {}

  /** Returns the refs that start with one of {@code prefixes}, or all if that is empty. */
  List<Ref> listRefs(List<String> prefixes);

  /** Throws NOT_FOUND for an unknown id. */
  Wants resolveWants(FetchRequest request);

  /** Returns enough of the client's {@code haves} for a small pack; all known ones if asked. */
  List<CommitNode> findHaves(List<GitId> haves, boolean findsAll);

  /** Returns annotated tags of {@code commits}. It needs no store, and so may miss some. */
  default List<GitObject> findTags(List<CommitNode> commits) {
    return List.of();
  }

  /** Returns every one of {@code ids} that is a commit here. */
  List<CommitNode> findCommits(List<GitId> ids);

  static boolean isListed(String name, List<String> prefixes) {
    return prefixes.isEmpty() || prefixes.stream().anyMatch(name::startsWith);
  }

  /** Returns those of HEAD and main that {@code prefixes} select. */
  static List<Ref> listMainRefs(@Nullable GitId id, List<String> prefixes) {
    return (id == null ? List.of(HEAD) : List.of(HEAD, MAIN))
        .stream().filter(name -> isListed(name, prefixes)).map(name -> new Ref(name, id)).toList();
  }
}
