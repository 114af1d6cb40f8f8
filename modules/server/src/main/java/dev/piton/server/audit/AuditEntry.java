package dev.piton.server.audit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftUpdate;
import dev.piton.api.LandRequest;
import dev.piton.api.MainRequest;
import dev.piton.api.ServiceCall;
import dev.piton.api.Want;
import dev.piton.client.protocol.Rpc;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.git.GitId;
import dev.piton.server.http.ReadRecord;
import dev.piton.server.http.RequestRecord;
import dev.piton.server.http.Route;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;

/** Formats one request as a line of ASCII JSON, of bounded length. Not thread-safe. */
final class AuditEntry {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

  /** For the target, and for each list. */
  private static final int MAX_FIELD_LENGTH = 8192;

  private static final int MAX_ERROR_LENGTH = 512;

  /** The first values of a list, and the number of the others. */
  private static final class BoundedList {
    final List<String> values = new ArrayList<>();
    long omittedCount;
    private int length;

    void addValue(Object value) {
      if (length >= MAX_FIELD_LENGTH) {
        omittedCount++;
        return;
      }
      String text = truncateText(value.toString(), MAX_FIELD_LENGTH);
      length += text.length() + 3;
      values.add(text);
    }

    void writeTo(JsonGenerator json, String name) {
      if (!values.isEmpty()) {
        json.writeArrayPropertyStart(name);
        values.forEach(json::writeString);
        json.writeEndArray();
      }
      if (omittedCount > 0) {
        json.writeNumberProperty(name + "_omitted", omittedCount);
      }
    }
  }

  private final BoundedList changesets = new BoundedList();
  private final BoundedList paths = new BoundedList();
  private final BoundedList objects = new BoundedList();
  private final BoundedList arguments = new BoundedList();

  private AuditEntry() {}

  static byte[] formatLine(String nodeName, RequestRecord request) {
    AuditEntry entry = new AuditEntry();
    ReadRecord record = request.isUnderstood() ? request.read() : null;
    if (record != null) {
      record.listChangesets().forEach(entry.changesets::addValue);
      record.getPaths().forEach(entry.paths::addValue);
      record.getArguments().forEach(entry::addArgument);
      entry.addWrite(record.getWrite());
    }
    ByteArrayOutputStream line = new ByteArrayOutputStream(512);
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), line)) {
      json.writeStartObject()
          .writeStringProperty("time", Instant.now().toString())
          .writeStringProperty("node", nodeName);
      entry.writeFields(json, request);
      json.writeEndObject();
    }
    line.write('\n');
    return line.toByteArray();
  }

  private void addArgument(Object argument) {
    switch (argument) {
      case Want.Walk walk -> {
        (walk.root() instanceof ChangesetId ? changesets : objects).addValue(walk.root());
        walk.paths().toPaths().forEach(this::addPath);
      }
      case Want.Single single -> objects.addValue(single.id());
      case MainRequest main -> main.reads().forEach(read -> read.paths().forEach(this::addPath));
      case Rpc.BlameRequest blame -> {
        changesets.addValue(blame.changeset());
        addPath(blame.path());
      }

      case ServiceCall call -> arguments.addValue(call.name());
      case GitId id -> arguments.addValue("git:" + id);
      case Boolean _ -> {} // An RPC without arguments.
      default -> arguments.addValue(argument);
    }
  }

  private void addWrite(@Nullable Object write) {
    switch (write) {
      case Change change -> change.files().forEach(edit -> addPath(edit.path()));
      case LandRequest land -> addLand(land);
      case ServiceCall call ->
          ServiceCallText.describeCall(call.name(), call.body()).forEach(arguments::addValue);
      case DraftUpdate update -> arguments.addValue(update);
      case List<?> list -> list.forEach(this::addWrite);
      case StoredObject object -> objects.addValue(object.id());
      case null, default -> {}
    }
  }

  private void addLand(LandRequest request) {
    switch (request) {
      case LandRequest.OfChange land -> addWrite(land.change());
      case LandRequest.OfDraft land -> arguments.addValue("draft=" + land.draft());
      case LandRequest.OfImport land -> arguments.addValue("commit_count=" + land.commits().size());
      case LandRequest.OnBranch land -> {
        arguments.addValue("branch=" + land.branch());
        addLand(land.request());
      }
    }
  }

  private void addPath(RepositoryPath path) {
    paths.addValue(path.isRoot() ? "." : path);
  }

  private void writeFields(JsonGenerator json, RequestRecord request) {
    Caller caller = request.caller();
    Route route = request.route();
    writeText(json, "request_id", request.requestId());
    writeText(
        json,
        "client",
        request.client() instanceof InetSocketAddress address ? address.getHostString() : "socket");
    writeText(json, "subject", request.subject());
    writeText(
        json, "token_id", caller == null || caller.info() == null ? null : caller.info().id());
    writeText(json, "endpoint", route == null ? null : route.method() + " " + route.path());
    writeText(
        json,
        "target",
        request.isUnderstood() && !request.target().equals(requireNonNull(route).path())
            ? truncateText(request.target(), MAX_FIELD_LENGTH)
            : null);
    changesets.writeTo(json, "changesets");
    paths.writeTo(json, "paths");
    objects.writeTo(json, "objects");
    arguments.writeTo(json, "arguments");
    json.writeNumberProperty("status", request.status())
        .writeNumberProperty("sent_bytes", request.sentBytes());
    writeText(json, "outcome", describeOutcome(request));
    writeText(json, "effect", request.outcome());
    String error = request.findQuotableError();
    writeText(json, "error", error == null ? null : truncateText(error, MAX_ERROR_LENGTH));
  }

  private static String describeOutcome(RequestRecord request) {
    if (request.status() == RequestRecord.RUNNING) {
      return "running";
    }
    return switch (request.failure()) {
      case null ->
          request.read() == null ? "ok" : requireNonNullElse(request.read().getResult(), "ok");
      case PitonException error -> error.getCode().getWireName();
      default -> request.status() == RequestRecord.ABORTED ? "aborted" : "failed";
    };
  }

  private static void writeText(JsonGenerator json, String name, @Nullable String text) {
    if (text != null) {
      json.writeStringProperty(name, text);
    }
  }

  private static String truncateText(String text, int maxLength) {
    return text.length() <= maxLength ? text : text.substring(0, maxLength) + "...";
  }
}
