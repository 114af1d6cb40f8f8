package dev.piton.api;

import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.TreeId;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import org.jspecify.annotations.Nullable;

/** What a Git id stands for, and where its content is. */
public sealed interface GitObject {
  GitId id();

  /**
   * A commit, whose content has been checked against its id.
   *
   * @param mainSequence the first sequence whose commit is or descends from this one; {@link
   *     #OFF_MAIN} if there is none
   * @param changeset null for a commit that only the archive has, such as one of a side branch
   * @param root null unless the commit's tree is the mapping of that tree
   * @param isShallow whether the import's source lacked a parent
   * @param isMerged whether a branch or a tag imported it, and main has it as part of a merge
   */
  record Commit(
      GitId id,
      byte[] content,
      long mainSequence,
      @Nullable ChangesetId changeset,
      @Nullable TreeId root,
      boolean isShallow,
      boolean isMerged)
      implements GitObject {
    public static final long OFF_MAIN = Long.MAX_VALUE;

    public Commit {
      Decoder.check(
          GitId.compute(GitType.COMMIT, content).equals(id), "a Git commit does not match its id");
    }

    public Commit(
        GitId id,
        byte[] content,
        long mainSequence,
        @Nullable ChangesetId changeset,
        @Nullable TreeId root,
        boolean isShallow) {
      this(id, content, mainSequence, changeset, root, isShallow, false);
    }

    /** Returns whether this is the commit of {@code mainSequence}. */
    public boolean isOnMain() {
      return changeset != null && mainSequence != OFF_MAIN && !isMerged;
    }

    /**
     * Returns whether a tag or a branch imported this commit. Main may import it later, and its
     * changeset then takes precedence over the one in a cached record.
     */
    public boolean isImportedOffMain(Repository repository) {
      return changeset != null
          && !isOnMain()
          && repository.readChangeset(changeset).description().gitCommit() != null;
    }
  }

  /** A tree that is built from {@code tree}, its shards and their id lists. */
  record Directory(GitId id, TreeId tree) implements GitObject {}

  /** An object whose content is a blob: a file, or anything in the archive. */
  record Stored(GitId id, GitType type, BlobRef content) implements GitObject {}

  /** An object that is no blob of the repository, such as an annotated tag. */
  record Inline(GitId id, GitType type, byte[] content) implements GitObject {}

  /** An id without content. An import may add that later, so no cache keeps this. */
  record Missing(GitId id) implements GitObject {}

  /** Returns the size of the content that this record holds. */
  default int getHeldBytes() {
    return this instanceof Commit commit
        ? commit.content().length
        : this instanceof Inline inline ? inline.content().length : 0;
  }

  default void writeTo(Encoder encoder) {
    id().writeTo(encoder);
    switch (this) {
      case Missing _ -> encoder.writeByte(0);
      case Commit commit ->
          encoder
              .writeByte(1)
              .writeBytes(commit.content())
              .writeVarint(commit.mainSequence())
              .writeOptional(commit.changeset(), (id, output) -> output.writeDigest(id.digest()))
              .writeOptional(commit.root(), (id, output) -> output.writeDigest(id.digest()))
              .writeBoolean(commit.isShallow())
              .writeBoolean(commit.isMerged());
      case Directory directory -> encoder.writeByte(2).writeDigest(directory.tree().digest());
      case Stored stored ->
          stored.content().writeTo(encoder.writeByte(3).writeByte(stored.type().getCode()));
      case Inline inline ->
          encoder.writeByte(4).writeByte(inline.type().getCode()).writeBytes(inline.content());
    }
  }

  static GitObject readFrom(Decoder decoder) {
    GitId id = GitId.readFrom(decoder);
    return switch (decoder.readByte()) {
      case 0 -> new Missing(id);
      case 1 ->
          new Commit(
              id,
              decoder.readBytes(),
              decoder.readVarint(),
              decoder.readOptional(Decoder::readChangesetId),
              decoder.readOptional(input -> new TreeId(input.readDigest())),
              decoder.readBoolean(),
              decoder.readBoolean());
      case 2 -> new Directory(id, new TreeId(decoder.readDigest()));
      case 3 -> new Stored(id, GitType.fromCode(decoder.readByte()), BlobRef.readFrom(decoder));
      case 4 -> new Inline(id, GitType.fromCode(decoder.readByte()), decoder.readBytes());
      default -> throw new CorruptDataException("Git object " + id + " has an unknown form");
    };
  }
}
