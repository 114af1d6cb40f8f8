package dev.piton.remote;

import dev.piton.api.Caller;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import dev.piton.remote.pack.GitObjects;
import dev.piton.remote.push.Push;
import dev.piton.remote.push.PushedRefs;
import dev.piton.remote.push.PushedStack;
import dev.piton.remote.push.ReceivedPack;
import dev.piton.remote.push.ReplayedSnapshots;
import dev.piton.remote.wire.PacketReader;
import dev.piton.remote.wire.PacketWriter;
import dev.piton.remote.wire.PushRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The push side of gitprotocol-pack(5), which has no v2. It serves one request. */
record ReceivePack(GitObjects objects, RemoteUrl url, PushedStack.BaseFinder bases, Caller caller) {
  private static final String REVIEW_PREFIX = "refs/for/";
  private static final String SIDE_BAND = "side-band-64k";
  private static final String REPORT_STATUS = "report-status";

  /** libgit2 fails if the object format is last. */
  private static final String CAPABILITIES =
      String.join(
          " ",
          REPORT_STATUS,
          SIDE_BAND,
          // Without delete-refs, Git refuses a deletion itself, and prints no reason.
          "delete-refs ofs-delta no-thin",
          GitRemote.OBJECT_FORMAT,
          GitRemote.AGENT);

  /**
   * Lists only the tags, since Git refuses to push to an advertised branch that has moved. It
   * leaves out of its pack what those of {@code haves} reach that it has too.
   */
  static void writeAdvertisement(List<GitId> haves, List<Namespace.Ref> refs, PacketWriter writer)
      throws IOException {
    writer.writeLine("# service=" + GitRemote.RECEIVE_PACK);
    writer.writeFlush();
    String suffix = "\0" + CAPABILITIES;
    for (GitId id : haves) {
      writer.writeLine(id + " .have" + suffix);
      suffix = "";
    }
    for (Namespace.Ref ref : refs) {
      boolean isTag = ref.name().startsWith(RefName.Kind.TAG.getGitPrefix());
      writer.writeLine(ref.id() + " " + (isTag ? ref.name() : ".have") + suffix);
      suffix = "";
    }
    if (!suffix.isEmpty()) {
      writer.writeLine(GitId.ZERO + " capabilities^{}" + suffix);
    }
    writer.writeFlush();
  }

  /** Returns the messages of the updates that took effect. */
  List<String> serveRequest(InputStream body, PacketWriter writer) throws IOException {
    PushRequest request = PushRequest.parse(new PacketReader(body));
    if (request.updates().isEmpty()) {
      // Git probes so before it streams a pack of over 1 MiB.
      return List.of();
    }
    Map<String, PitonException> refusals = new LinkedHashMap<>();
    Map<String, GitId> updates = new LinkedHashMap<>();
    request
        .updates()
        .forEach((ref, id) -> {
          try {
            parseTarget(ref);
            if (id.equals(GitId.ZERO)) {
              throw PitonException.invalidRequest("a ref cannot be deleted");
            }
            updates.put(ref, id);
          } catch (PitonException e) {
            refusals.put(ref, e);
          }
        });
    List<String> messages = new ArrayList<>();
    if (!updates.isEmpty()) {
      try {
        caller.checkCanWrite();
        ReceivedPack pack = ReceivedPack.read(body);
        updates.forEach((ref, id) -> {
          try {
            messages.addAll(updateRef(ref, id, pack, request.shallowCommits()));
          } catch (PitonException e) {
            refusals.put(ref, e);
          }
        });
      } catch (PitonException e) {
        updates.keySet().forEach(ref -> refusals.put(ref, explainPackError(e)));
      }
    }
    // Git reads no response until it has sent the whole request.
    body.transferTo(OutputStream.nullOutputStream());
    refusals.values().forEach(RequestContext.getCurrent()::reportFailure);
    writeReport(request, refusals, messages, writer);
    return messages;
  }

  private List<String> updateRef(
      String ref, GitId id, ReceivedPack pack, List<GitId> shallowCommits) {
    RequestContext.getCurrent().restartDeadline();
    RefName name = parseTarget(ref);
    boolean isReview = ref.startsWith(REVIEW_PREFIX);
    Repository repository = objects.getRepository();
    if (name != null
        && !isReview
        && (name.kind() == RefName.Kind.TAG || RefService.FIND.call(repository, name).isEmpty())) {
      if (!(bases instanceof RepositoryBases)) {
        throw PitonException.invalidRequest("a view cannot create " + name.describe());
      }
      return List.of(PushedRefs.createRef(repository, caller, name, id, pack));
    }
    String branch = name == null ? null : name.name();
    PushedStack stack =
        PushedStack.findStack(
            id, pack, bases instanceof RepositoryBases real ? real.withBranch(branch) : bases);
    if (branch == null && url instanceof RemoteUrl.View view) {
      // Every view is listed as main.
      branch = view.revision().findBranch();
    }
    ReplayedSnapshots snapshots =
        new ReplayedSnapshots(
            repository, stack.base(), url instanceof RemoteUrl.View, shallowCommits);
    Push push = new Push(objects, caller, pack, stack, snapshots, branch);
    return isReview ? push.createDrafts() : push.landCommits();
  }

  /** Returns the tag or the branch that {@code ref} is for, or null for main. */
  private static @Nullable RefName parseTarget(String ref) {
    String target =
        ref.startsWith(REVIEW_PREFIX)
            ? RefName.Kind.BRANCH.getGitPrefix() + ref.substring(REVIEW_PREFIX.length())
            : ref;
    if (target.equals(Namespace.MAIN)) {
      return null;
    }
    // The reader replaces bytes that are not UTF-8.
    RefName name = target.contains("\ufffd") ? null : RefName.parseGitName(target);
    if (name == null) {
      throw PitonException.invalidRequest(
          "push to refs/for/main to create drafts, or to refs/heads/main to land; other refs are tags and release branches, named in UTF-8");
    }
    return name;
  }

  private static PitonException explainPackError(PitonException error) {
    return error.getCode() != ErrorCode.TOO_LARGE
        ? error
        : new PitonException(
            ErrorCode.TOO_LARGE,
            error.getMessage()
                + "; if the commits are smaller, push with git -c push.negotiate=true, and"
                + " otherwise use piton commit",
            error);
  }

  private static void writeReport(
      PushRequest request,
      Map<String, PitonException> refusals,
      List<String> messages,
      PacketWriter writer)
      throws IOException {
    ByteArrayOutputStream report = new ByteArrayOutputStream();
    if (request.capabilities().contains(REPORT_STATUS)) {
      PacketWriter lines = new PacketWriter(report);
      lines.writeLine("unpack ok");
      for (String ref : request.updates().keySet()) {
        PitonException refusal = refusals.get(ref);
        lines.writeLine(
            refusal == null
                ? "ok " + ref
                : "ng " + ref + " " + PacketWriter.formatMessage("piton: " + refusal.getMessage()));
      }
      lines.writeFlush();
    } else if (!refusals.isEmpty()) {
      throw refusals.values().iterator().next();
    }
    if (!request.capabilities().contains(SIDE_BAND)) {
      report.writeTo(writer.getRawOutput());
      return;
    }
    for (String message : messages) {
      writer.writeBandMessage(message);
    }
    report.writeTo(writer.openDataBand());
    writer.writeFlush();
  }
}
