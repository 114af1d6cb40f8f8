package dev.piton.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.RawParseUtils;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a Git commit that an import keeps.
 *
 * @param firstParent null for a root commit and at the boundary of a shallow clone
 */
record GitCommit(
    ObjectId id,
    ObjectId tree,
    @Nullable ObjectId firstParent,
    GitIdentity author,
    GitIdentity committer,
    String message) {
  private static final int TREE_ID_OFFSET = "tree ".length();
  private static final int PARENT_LINE_OFFSET = TREE_ID_OFFSET + 41;
  private static final byte[] PARENT_PREFIX = "parent ".getBytes(UTF_8);

  /** JGit's RevCommit is not used because it throws on the malformed identities of old tools. */
  static GitCommit parse(ObjectId id, byte[] raw, boolean isShallow) {
    Charset charset = RawParseUtils.guessEncoding(raw);
    int messageStart = RawParseUtils.commitMessage(raw, 0);
    return new GitCommit(
        id,
        parseTree(raw),
        isShallow ? null : parseFirstParent(raw),
        parseIdentity(raw, RawParseUtils.author(raw, 0), charset),
        parseIdentity(raw, RawParseUtils.committer(raw, 0), charset),
        messageStart < 0 ? "" : RawParseUtils.decode(charset, raw, messageStart, raw.length));
  }

  static ObjectId parseTree(byte[] raw) {
    return ObjectId.fromString(raw, TREE_ID_OFFSET);
  }

  static @Nullable ObjectId parseFirstParent(byte[] raw) {
    int idOffset = RawParseUtils.match(raw, PARENT_LINE_OFFSET, PARENT_PREFIX);
    return idOffset < 0 ? null : ObjectId.fromString(raw, idOffset);
  }

  private static GitIdentity parseIdentity(byte[] raw, int start, Charset charset) {
    return GitIdentity.parse(
        start < 0
            ? ""
            : RawParseUtils.decode(charset, raw, start, RawParseUtils.nextLF(raw, start)).strip());
  }
}
