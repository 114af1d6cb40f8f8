package dev.piton.mcp;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.piton.api.Blobs;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.RevisionPair;
import dev.piton.api.query.BlameResult;
import dev.piton.api.query.LogOptions;
import dev.piton.client.PitonClient;
import dev.piton.client.protocol.Json;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.read.BlobRanges;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The tools that read files and history. Thread-safe. */
record ReadTools(PitonClient client) {
  private static final int DEFAULT_LINE_COUNT = 1000;
  private static final int DEFAULT_BLAME_LINE_COUNT = 200;
  private static final int DEFAULT_LOG_LIMIT = 20;
  private static final int MAX_MESSAGE_LENGTH = 1000;

  /** {@code changeset} and {@code mode} are null for a blob that was read by its id. */
  private record FileText(
      @Nullable ChangesetId changeset,
      @Nullable FileMode mode,
      BlobId blob,
      long size,
      @JsonUnwrapped TextExcerpt.Result excerpt) {}

  private record BlameExcerpt(
      ChangesetId changeset, List<BlameResult.Range> ranges, @Nullable Integer nextLine) {}

  private record Patch(
      ChangesetId from, ChangesetId changeset, @JsonUnwrapped TextExcerpt.Result excerpt) {}

  Object readFile(Arguments arguments) {
    String blobId = arguments.findText("blob");
    ChangesetId changeset = blobId == null ? arguments.getRevision("rev").resolveId(client) : null;
    TreeValue.File file =
        changeset == null ? null : findFile(client, changeset, arguments.getPath());
    BlobRef blob =
        file == null ? client.findBlob(BlobId.parse(arguments.getText("blob"))) : file.blob();
    if (BlobRanges.isBinary(client, blob)) {
      throw PitonException.invalidRequest(
          "the file is binary, with size_bytes=" + blob.sizeBytes());
    }
    return new FileText(
        changeset,
        file == null ? null : file.mode(),
        blob.id(),
        blob.sizeBytes(),
        readExcerpt(
            arguments, output -> Blobs.copyRange(client, blob, 0, blob.sizeBytes(), output)));
  }

  static TreeValue.File findFile(
      Repository repository, ChangesetId changeset, RepositoryPath path) {
    if (PrefetchedTrees.fetchPaths(repository, changeset, List.of(path))
            .requireValue(changeset, path)
        instanceof TreeValue.File file) {
      return file;
    }
    throw PitonException.invalidRequest(
        "path="
            + PitonException.quoteValue(path.toString())
            + " is not a file; find lists a directory");
  }

  private static TextExcerpt.Result readExcerpt(Arguments arguments, TextExcerpt.Source source) {
    return TextExcerpt.readLines(
        arguments.getCount("start_line", 1),
        arguments.getCount("line_count", DEFAULT_LINE_COUNT),
        source);
  }

  Object blameFile(Arguments arguments) {
    BlameResult blame = client.blameFile(arguments.getRevision("rev"), arguments.getPath());
    int startLine = arguments.getCount("start_line", 1);
    int lastLine = startLine + arguments.getCount("line_count", DEFAULT_BLAME_LINE_COUNT) - 1;
    return new BlameExcerpt(
        blame.changeset(),
        blame.selectLines(startLine, lastLine).ranges(),
        blame.countLines() > lastLine ? lastLine + 1 : null);
  }

  Object readLog(Arguments arguments) {
    ObjectNode page =
        Json.MAPPER.valueToTree(
            client.readLog(
                arguments.getRevision("rev"),
                arguments.getPaths("paths"),
                new LogOptions(arguments.getFlag("follow"), false),
                arguments.getPage(DEFAULT_LOG_LIMIT)));
    for (JsonNode entry : page.path("changesets")) {
      String message = entry.path("message").asString();
      String prefix = TextExcerpt.truncateText(message, MAX_MESSAGE_LENGTH);
      ((ObjectNode) entry).put("message", prefix).put("truncated", !prefix.equals(message));
    }
    return page;
  }

  Object readDiff(Arguments arguments) {
    boolean hasFrom = arguments.findText("from") != null;
    RevisionPair pair =
        new RevisionPair(
                arguments.getRevision(hasFrom ? "from" : "rev"), arguments.getRevision("rev"))
            .pinSharedTip(client);
    ChangesetId to = pair.to().resolveId(client);
    ChangesetId from =
        hasFrom
            ? pair.from().resolveId(client)
            : requireNonNullElse(client.readChangeset(to).parent(), to);
    return new Patch(
        from,
        to,
        readExcerpt(
            arguments,
            output ->
                client.writePatch(
                    new Revision.Id(from),
                    new Revision.Id(to),
                    arguments.getPaths("paths"),
                    output)));
  }
}
