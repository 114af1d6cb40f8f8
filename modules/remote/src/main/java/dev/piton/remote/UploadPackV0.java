package dev.piton.remote;

import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import dev.piton.remote.pack.GitObjects;
import dev.piton.remote.wire.FetchRequest;
import dev.piton.remote.wire.PacketReader;
import dev.piton.remote.wire.PacketWriter;
import java.io.IOException;
import java.util.List;

/** The stateless form of gitprotocol-pack(5), which libgit2 and go-git need. */
record UploadPackV0(GitObjects objects, Namespace namespace, RemoteResponse response) {
  private static final String CAPABILITIES =
      String.join(
          " ",
          "multi_ack_detailed no-done side-band-64k no-progress include-tag shallow deepen-since deepen-not",
          "deepen-relative allow-tip-sha1-in-want allow-reachable-sha1-in-want filter",
          "symref=HEAD:" + Namespace.MAIN,
          GitRemote.OBJECT_FORMAT,
          GitRemote.AGENT);

  static void writeAdvertisement(List<Namespace.Ref> refs, PacketWriter writer) throws IOException {
    writer.writeLine("# service=" + GitRemote.UPLOAD_PACK);
    writer.writeFlush();
    String suffix = "\0" + CAPABILITIES;
    for (Namespace.Ref ref : refs) {
      if (ref.id() != null) {
        writer.writeLine(ref.id() + " " + ref.name() + suffix);
        suffix = "";
      }
      if (ref.peeledId() != null) {
        writer.writeLine(ref.peeledId() + " " + ref.name() + "^{}");
      }
    }
    if (!suffix.isEmpty()) {
      writer.writeLine(GitId.ZERO + " capabilities^{}" + suffix);
    }
    writer.writeFlush();
  }

  void serveRequest(PacketReader reader) throws IOException {
    FetchRequest request = FetchRequest.parseV0(reader);
    if (request.getWants().isEmpty()) {
      return;
    }
    try (Fetch fetch = new Fetch(objects, namespace, request, response)) {
      serveFetch(request, fetch);
    }
  }

  private void serveFetch(FetchRequest request, Fetch fetch) throws IOException {
    PacketWriter writer = response.getWriter();
    if (request.isDeepening()) {
      fetch.writeShallowLines();
      writer.writeFlush();
    }
    if (!request.hasNegotiation()) {
      return;
    }
    List<GitId> common = fetch.listCommonCommits();
    boolean isDetailed = request.hasOption("multi_ack_detailed");
    boolean sendsPack =
        request.isDone() || (isDetailed && request.hasOption("no-done") && fetch.isReady());
    if (sendsPack && !fetch.listShallowLines().isEmpty() && !request.isDeepening()) {
      throw PitonException.invalidRequest(
          "main was imported from a shallow clone, so a fetch needs protocol v2 or a depth");
    }
    if (common.isEmpty()) {
      writer.writeLine("NAK");
    } else if (!isDetailed) {
      writer.writeLine("ACK " + common.getFirst());
    } else {
      for (GitId id : common) {
        writer.writeLine("ACK " + id + " common");
      }
      if (!request.isDone()) {
        if (fetch.isReady()) {
          writer.writeLine("ACK " + common.getLast() + " ready");
        }
        writer.writeLine("NAK");
      }
      if (sendsPack) {
        writer.writeLine("ACK " + common.getLast());
      }
    }
    if (sendsPack) {
      fetch.sendPack(request.hasOption("side-band-64k"));
    }
  }
}
