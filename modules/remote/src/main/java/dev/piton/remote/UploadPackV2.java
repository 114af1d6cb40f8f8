package dev.piton.remote;

import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import dev.piton.remote.pack.GitObjects;
import dev.piton.remote.wire.FetchRequest;
import dev.piton.remote.wire.PacketReader;
import dev.piton.remote.wire.PacketWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The commands {@code ls-refs} and {@code fetch} of gitprotocol-v2(5). */
record UploadPackV2(GitObjects objects, Namespace namespace, RemoteResponse response) {
  private static final int MAX_PREFIX_COUNT = 4096;
  private static final int MAX_PREFIX_LENGTH = 1024;
  private static final List<String> CAPABILITIES =
      List.of(
          "version 2",
          GitRemote.AGENT,
          "ls-refs=unborn",
          "fetch=shallow wait-for-done filter sideband-all",
          GitRemote.OBJECT_FORMAT);

  /** Reads nothing, so that a fetch of a known commit needs no store. */
  static void writeAdvertisement(PacketWriter writer) throws IOException {
    for (String capability : CAPABILITIES) {
      writer.writeLine(capability);
    }
    writer.writeFlush();
  }

  void serveCommand(PacketReader reader) throws IOException {
    String command = null;
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      if (line.startsWith("command=")) {
        command = line.substring("command=".length());
      } else if (line.startsWith("object-format=") && !line.equals(GitRemote.OBJECT_FORMAT)) {
        throw PitonException.invalidRequest(PitonException.quoteValue(line) + " is not sha1");
      }
    }
    boolean hasArguments = reader.getEnd() == PacketReader.End.DELIMITER;
    if (!hasArguments) {
      reader.checkFlushed();
    }
    switch (command) {
      case "ls-refs" -> listRefs(reader, hasArguments);
      case "fetch" -> fetchObjects(FetchRequest.parseV2(reader));
      case null -> {
        // Before a large request, Git checks its credentials with a lone flush packet.
      }
      default ->
          throw PitonException.invalidRequest(
              "command=" + PitonException.quoteValue(command) + " is not ls-refs or fetch");
    }
  }

  private void listRefs(PacketReader reader, boolean hasArguments) throws IOException {
    List<String> prefixes = new ArrayList<>();
    boolean hasSymrefs = false;
    boolean hasUnborn = false;
    boolean isPeeled = false;
    for (String line = hasArguments ? reader.readLine() : null;
        line != null;
        line = reader.readLine()) {
      hasSymrefs |= line.equals("symrefs");
      hasUnborn |= line.equals("unborn");
      isPeeled |= line.equals("peel");
      if (line.startsWith("ref-prefix ")) {
        prefixes.add(line.substring("ref-prefix ".length()));
        Limits.checkLimit("ref-prefix count", prefixes.size(), MAX_PREFIX_COUNT);
        Limits.checkLimit("ref-prefix length", prefixes.getLast().length(), MAX_PREFIX_LENGTH);
      }
    }
    reader.checkFlushed();
    for (Namespace.Ref ref : namespace.listRefs(prefixes)) {
      if (ref.id() != null || hasUnborn) {
        boolean hasTarget = hasSymrefs && ref.name().equals(Namespace.HEAD);
        response
            .getWriter()
            .writeLine(
                (ref.id() == null ? "unborn " : ref.id() + " ")
                    + ref.name()
                    + (hasTarget ? " symref-target:" + Namespace.MAIN : "")
                    + (isPeeled && ref.peeledId() != null ? " peeled:" + ref.peeledId() : ""));
      }
    }
    response.getWriter().writeFlush();
  }

  private void fetchObjects(FetchRequest request) throws IOException {
    if (request.getWants().isEmpty() && !request.hasOption("wait-for-done")) {
      throw PitonException.invalidRequest("a fetch has no want");
    }
    if (request.hasOption("sideband-all")) {
      response.getWriter().multiplexLines();
    }
    try (Fetch fetch = new Fetch(objects, namespace, request, response)) {
      serveFetch(request, fetch);
    }
  }

  private void serveFetch(FetchRequest request, Fetch fetch) throws IOException {
    PacketWriter writer = response.getWriter();
    boolean waitsForDone = request.hasOption("wait-for-done");
    if (!request.isDone() && (waitsForDone || !request.getHaves().isEmpty())) {
      List<GitId> common = fetch.listCommonCommits();
      writer.writeLine("acknowledgments");
      if (common.isEmpty()) {
        writer.writeLine("NAK");
      }
      for (GitId id : common) {
        writer.writeLine("ACK " + id);
      }
      if (!fetch.isReady() || waitsForDone) {
        writer.writeFlush();
        return;
      }
      writer.writeLine("ready");
      writer.writeDelimiter();
    }
    if (!fetch.listShallowLines().isEmpty() || request.isDeepening()) {
      writer.writeLine("shallow-info");
      fetch.writeShallowLines();
      writer.writeDelimiter();
    }
    writer.writeLine("packfile");
    fetch.sendPack(true);
  }
}
