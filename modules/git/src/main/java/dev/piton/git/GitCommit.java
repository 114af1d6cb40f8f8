package dev.piton.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.git.GitIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
    String authorHeader,
    String committerHeader,
    CommitEncoding encoding,
    String message,
    List<String> headerNames) {
  private static final int TREE_ID_OFFSET = "tree ".length();
  private static final int PARENT_LINE_OFFSET = TREE_ID_OFFSET + 41;
  private static final byte[] PARENT_PREFIX = "parent ".getBytes(UTF_8);
  private static final String SIGNATURE_HEADER = "gpgsig";
  private static final Set<String> KNOWN_HEADERS =
      Set.of("tree", "parent", "author", "committer", "encoding", SIGNATURE_HEADER);

  /** JGit's RevCommit is not used because it throws on the malformed identities of old tools. */
  static GitCommit parse(ObjectId id, byte[] raw, List<ObjectId> parents) {
    int encodingStart = RawParseUtils.encoding(raw, 0);
    CommitEncoding encoding =
        new CommitEncoding(
            encodingStart < 0 ? null : readHeader(raw, encodingStart, new CommitEncoding(null)));
    int messageStart = RawParseUtils.commitMessage(raw, 0);
    return new GitCommit(
        id,
        parseTree(raw),
        parents,
        readHeader(raw, RawParseUtils.author(raw, 0), encoding),
        readHeader(raw, RawParseUtils.committer(raw, 0), encoding),
        encoding,
        messageStart < 0 ? "" : encoding.decodeText(raw, messageStart, raw.length),
        listHeaderNames(raw));
  }

  boolean isSigned() {
    return headerNames.contains(SIGNATURE_HEADER);
  }

  /** Returns whether an export drops or rewrites a header other than a parent or the signature. */
  boolean hasLostHeader() {
    return !KNOWN_HEADERS.containsAll(headerNames)
        || !GitIdentity.repairHeader(authorHeader).equals(authorHeader)
        || !GitIdentity.repairHeader(committerHeader).equals(committerHeader);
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

  private static String readHeader(byte[] raw, int start, CommitEncoding encoding) {
    if (start < 0) {
      return "";
    }
    int end = RawParseUtils.nextLF(raw, start);
    return encoding.decodeText(raw, start, raw[end - 1] == '\n' ? end - 1 : end);
  }

  /** A line that starts with a space continues a header, and an empty line ends them. */
  private static List<String> listHeaderNames(byte[] raw) {
    List<String> names = new ArrayList<>();
    for (int start = 0;
        start < raw.length && raw[start] != '\n';
        start = RawParseUtils.nextLF(raw, start)) {
      if (raw[start] != ' ') {
        names.add(new String(raw, start, RawParseUtils.nextLF(raw, start, ' ') - start - 1, UTF_8));
      }
    }
    return names;
  }
}
