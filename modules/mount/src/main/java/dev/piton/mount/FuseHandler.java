package dev.piton.mount;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.Tree;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes the reply to one request. If an object cannot be read it throws, having counted no
 * lookup, so the request can run again. Thread-safe.
 */
final class FuseHandler {
  /** For a request that has no reply. */
  static final int NO_REPLY = -1;

  /** It has the mode and the owner of any directory. No job reaches it. */
  private static final Node ROOT = new View(Tree.EMPTY_ID, null).toNode();

  private static final List<String> DOT_NAMES = List.of(".", "..");

  private final NodeTable nodes;

  FuseHandler(NodeTable nodes) {
    this.nodes = nodes;
  }

  /** Returns an errno, {@link #NO_REPLY}, or 0 with the result in {@code reply}. */
  int handleRequest(FuseRequest request, Source source, FuseReply reply) {
    ByteBuffer body = request.body();
    switch (request.opcode()) {
      case FuseRequest.LOOKUP,
          FuseRequest.GETATTR,
          FuseRequest.READLINK,
          FuseRequest.READ,
          FuseRequest.READDIRPLUS -> {
        Node node = request.nodeId() == Node.ROOT_ID ? ROOT : nodes.findNode(request.nodeId());
        if (node == null) {
          return Libc.ESTALE;
        }
        source.prefetcher().recordRead(node);
        readNode(request, node, source.files(), reply);
      }
      case FuseRequest.FORGET -> {
        nodes.forgetNode(request.nodeId(), body.getLong(0));
        return NO_REPLY;
      }
      case FuseRequest.BATCH_FORGET -> {
        for (int index = 0; index < body.getInt(0); index++) {
          nodes.forgetNode(body.getLong(8 + 16 * index), body.getLong(16 + 16 * index));
        }
        return NO_REPLY;
      }
      case FuseRequest.INIT -> reply.appendInit(request);
      case FuseRequest.STATFS -> reply.appendStatfs();
      // The kernel then stops sending OPEN, OPENDIR, FLUSH, GETXATTR and INTERRUPT, so a cached
      // read needs no request, and no call fails with EINTR.
      default -> {
        return Libc.ENOSYS;
      }
    }
    return 0;
  }

  private void readNode(FuseRequest request, Node node, TreeFileSystem files, FuseReply reply) {
    switch (request.opcode()) {
      case FuseRequest.LOOKUP -> lookUpChild(request, node, files, reply);
      case FuseRequest.READDIRPLUS -> listDirectory(request, node, files, reply);
      case FuseRequest.READ ->
          files.readContent(
              node.getBlob(), request.getOffset(), request.getMaxReadBytes(), reply.getBuffer());
      case FuseRequest.READLINK ->
          files.readContent(node.getBlob(), 0, (int) node.sizeBytes(), reply.getBuffer());
      default -> reply.appendAttributes(node);
    }
  }

  private void lookUpChild(
      FuseRequest request, Node parent, TreeFileSystem files, FuseReply reply) {
    String name = request.findName();
    Node child = null;
    if (name != null && request.nodeId() == Node.ROOT_ID) {
      View view = View.parseName(name);
      child = view == null ? null : view.toNode();
    } else if (name != null) {
      child = files.findChild(request.nodeId(), parent, name);
    }
    reply.appendEntry(child == null ? 0 : nodes.acquireNode(child), child);
  }

  private void listDirectory(
      FuseRequest request, Node directory, TreeFileSystem files, FuseReply reply) {
    Page page = new Page(request.getMaxReadBytes());
    for (long offset = request.getOffset(); offset < DOT_NAMES.size(); offset++) {
      Node node = offset == 0 ? directory : nodes.findNode(directory.parentId());
      page.addChild(DOT_NAMES.get((int) offset), node == null ? directory : node, offset + 1);
    }
    int dotCount = page.children.size();
    files.listChildren(
        request.nodeId(),
        directory,
        request.getOffset() - DOT_NAMES.size(),
        (name, child, nextOffset) -> page.addChild(name, child, nextOffset + DOT_NAMES.size()));
    for (int index = 0; index < page.children.size(); index++) {
      Child child = page.children.get(index);
      long id = index < dotCount ? 0 : nodes.acquireNode(child.node());
      reply.appendDirectoryEntry(child.name(), id, child.node(), child.nextOffset());
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record Child(byte[] name, Node node, long nextOffset) {}

  /** The children that fit one reply. */
  private static final class Page {
    final List<Child> children = new ArrayList<>();
    private int freeBytes;

    Page(int capacityBytes) {
      freeBytes = capacityBytes;
    }

    boolean addChild(String name, Node node, long nextOffset) {
      byte[] bytes = name.getBytes(UTF_8);
      freeBytes -= FuseReply.measureDirectoryEntry(bytes);
      return freeBytes >= 0 && children.add(new Child(bytes, node, nextOffset));
    }
  }
}
