package dev.piton.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.RawParseUtils;

/**
 * The fields of a Git commit that an import keeps.
 *
 * @param parents after grafts; none at the boundary of a shallow clone
 */
record GitCommit(
    ObjectId id,
    ObjectId tree,
    List<ObjectId> parents,
    GitIdentity author,
    GitIdentity committer,
    String message,
    boolean isSigned) {
  private static final int TREE_ID_OFFSET = "tree ".length();
  private static final int PARENT_LINE_OFFSET = TREE_ID_OFFSET + 41;
  private static final byte[] PARENT_PREFIX = "parent ".getBytes(UTF_8);
  private static final byte[] SIGNATURE_HEADER = "gpgsig".getBytes(UTF_8);

  /** JGit's RevCommit is not used because it throws on the malformed identities of old tools. */
  static GitCommit parse(ObjectId id, byte[] raw, List<ObjectId> parents) {
    Charset charset = RawParseUtils.guessEncoding(raw);
    int messageStart = RawParseUtils.commitMessage(raw, 0);
    return new GitCommit(
        id,
        parseTree(raw),
        parents,
        parseIdentity(raw, RawParseUtils.author(raw, 0), charset),
        parseIdentity(raw, RawParseUtils.committer(raw, 0), charset),
        messageStart < 0 ? "" : RawParseUtils.decode(charset, raw, messageStart, raw.length),
        RawParseUtils.headerStart(SIGNATURE_HEADER, raw, 0) >= 0);
  }

  static ObjectId parseTree(byte[] raw) {
    return ObjectId.fromString(raw, TREE_ID_OFFSET);
  }

  static List<ObjectId> parseParents(byte[] raw) {
    List<ObjectId> parents = new ArrayList<>(1);
    for (int idOffset = RawParseUtils.match(raw, PARENT_LINE_OFFSET, PARENT_PREFIX);
        idOffset >= 0;
        idOffset = RawParseUtils.match(raw, RawParseUtils.nextLF(raw, idOffset), PARENT_PREFIX)) {
      parents.add(ObjectId.fromString(raw, idOffset));
    }
    return parents;
  }

  private static GitIdentity parseIdentity(byte[] raw, int start, Charset charset) {
    return GitIdentity.parse(
        start < 0
            ? ""
            : RawParseUtils.decode(charset, raw, start, RawParseUtils.nextLF(raw, start)).strip());
  }
}
