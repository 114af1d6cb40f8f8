package dev.piton.workspace.files;

import dev.piton.model.Utf8;
import dev.piton.workspace.files.Directory.RenameMode;
import dev.piton.workspace.files.JobChannel.Reply;
import dev.piton.workspace.files.JobChannel.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A directory that a job's process has open. Not thread-safe. */
final class RemoteDirectory extends Directory {

  /** A traversal holds a path and stack frames for each open directory. */
  private static final int OPEN_OVERHEAD_BYTES = 512;

  private static final int PATH_COPY_COUNT = 3;

  private final JobChannel channel;
  private final int effectiveUserId;
  private final int handle;
  private long chargedBytes = OPEN_OVERHEAD_BYTES;
  private boolean isClosed;

  private RemoteDirectory(
      JobChannel channel,
      @Nullable Directory parent,
      String name,
      int effectiveUserId,
      int handle) {
    super(parent, name);
    this.channel = channel;
    this.effectiveUserId = effectiveUserId;
    this.handle = handle;
  }

  static RemoteDirectory ofParent(JobChannel channel, String path, int effectiveUserId) {
    return new RemoteDirectory(channel, null, path, effectiveUserId, JobChannel.PARENT_HANDLE);
  }

  static int getHandle(Directory directory) {
    return ((RemoteDirectory) directory).handle;
  }

  private RemoteDirectory createChild(String name) {
    long childBytes = chargedBytes + PATH_COPY_COUNT * (name.length() + 1L);
    MemoryCharge.addBytes(childBytes);
    RemoteDirectory child =
        new RemoteDirectory(channel, this, name, effectiveUserId, channel.allocateHandle());
    child.chargedBytes = childBytes;
    channel.setDescriber(child.handle, child::describeChild);
    return child;
  }

  private Request createRequest(JobOperation operation, String name, int otherHandle, int value) {
    return new Request(operation, handle, name, otherHandle, value, JobChannel.NO_DATA);
  }

  private Reply call(JobOperation operation, String name) {
    return channel.call(new Request(operation, handle, name));
  }

  private Reply callChecked(JobOperation operation, String name) {
    Reply reply = call(operation, name);
    checkResult(operation.verb, name, reply.result());
    return reply;
  }

  @Override
  public @Nullable Directory findDirectory(String name) {
    RemoteDirectory child = createChild(name);
    int result =
        channel.call(createRequest(JobOperation.OPEN_DIRECTORY, name, child.handle, 0)).result();
    if (isNoDirectory(result)) {
      child.close();
      return null;
    }
    checkResult("open", name, result);
    return child;
  }

  @Override
  public Directory openDirectory(String name) {
    RemoteDirectory child = createChild(name);
    channel.sendDeferred(createRequest(JobOperation.OPEN_DIRECTORY, name, child.handle, 0));
    return child;
  }

  @Override
  public Directory ensureDirectory(String name) {
    channel.sendDeferred(createRequest(JobOperation.CREATE_DIRECTORY, name, 0, 0777));
    return openDirectory(name);
  }

  @Override
  public OpenFile createFile(String name, boolean isExecutable) {
    RemoteFile file = new RemoteFile(channel, this, name);
    channel.sendDeferred(
        createRequest(JobOperation.CREATE_FILE, name, file.getHandle(), isExecutable ? 1 : 0));
    return file;
  }

  @Override
  public @Nullable OpenFile findFile(String name) {
    RemoteFile file = new RemoteFile(channel, this, name);
    int result =
        channel.call(createRequest(JobOperation.OPEN_FILE, name, file.getHandle(), 0)).result();
    if (isNoFile(result)) {
      file.close();
      return null;
    }
    checkResult("open", name, result);
    return file;
  }

  @Override
  public byte[] readSymlink(String name) {
    return callChecked(JobOperation.READ_SYMLINK, name).bytes();
  }

  @Override
  public @Nullable FileStatus findStatus(String name) {
    return decodeStatus(name, call(JobOperation.READ_STATUS, name));
  }

  private @Nullable FileStatus decodeStatus(String name, Reply reply) {
    return checkResultExcept(Errno.ENOENT, "stat", name, reply.result())
        ? FileStatus.readFrom(reply.wrapBytes())
        : null;
  }

  @Override
  public List<String> listMountPoints() {
    return channel.canListMountPoints() ? readNames(JobOperation.LIST_MOUNT_POINTS) : List.of();
  }

  @Override
  public List<String> listNames() {
    return readNames(JobOperation.LIST_NAMES);
  }

  private List<String> readNames(JobOperation operation) {
    Reply reply = callChecked(operation, "");
    ByteBuffer data = reply.wrapBytes();
    List<String> names = new ArrayList<>();
    while (data.hasRemaining()) {
      names.add(readName(reply, data));
    }
    names.sort(Utf8.ORDER);
    return names;
  }

  /** Reads a name and its NUL from {@code data}, a view of {@code reply}, and charges for it. */
  static String readName(Reply reply, ByteBuffer data) {
    int start = data.position();
    while (data.get() != 0) {}
    int length = data.position() - 1 - start;
    String name = reply.decodeName(start, length);
    MemoryCharge.addBytes(MemoryCharge.estimateNameBytes(name));
    return name;
  }

  @Override
  public void discardEmptyDirectory(String name) {
    channel.sendIgnoringFailure(new Request(JobOperation.REMOVE_DIRECTORY, handle, name));
  }

  @Override
  public void tryMoveChild(String name, Directory destination) {
    channel.sendIgnoringFailure(createRename(name, destination, name, RenameMode.NO_REPLACE));
  }

  private Request createRename(
      String name, Directory destination, String newName, RenameMode mode) {
    byte[] data = FileNames.encodeName(newName);
    return new Request(JobOperation.RENAME, handle, name, getHandle(destination), mode.flags, data);
  }

  @Override
  public void removeTree(String name) {
    var _ = callChecked(JobOperation.REMOVE_TREE, name);
  }

  @Override
  public boolean removeEmptyTree(String name) {
    return checkRemoval(name, call(JobOperation.REMOVE_EMPTY_TREE, name).result());
  }

  @Override
  public void setPermissions(int permissions) {
    channel.sendDeferred(createRequest(JobOperation.SET_MODE, "", 0, permissions));
  }

  @Override
  public boolean tryLockChild(String name, Directory child) {
    List<Reply> replies =
        channel.callAll(
            new Request(JobOperation.LOCK, getHandle(child), ""),
            new Request(JobOperation.READ_STATUS, getHandle(child), ""),
            new Request(JobOperation.READ_STATUS, handle, name));
    FileStatus status = decodeStatus(name, replies.get(1));
    return checkResultExcept(Errno.EAGAIN, "lock", name, replies.get(0).result())
        && status != null
        && status.isSameInode(decodeStatus(name, replies.get(2)));
  }

  @Override
  public void markTopDirectory() {
    channel.sendIgnoringFailure(new Request(JobOperation.MARK_TOP_DIRECTORY, handle, ""));
  }

  @Override
  public void setCleanup(String name, String childName) {
    channel.sendDeferred(
        new Request(JobOperation.SET_CLEANUP, handle, name, 0, 0, FileNames.encodeName(childName)));
  }

  @Override
  public void beginCommit() {
    channel.sendDeferred(new Request(JobOperation.BEGIN_COMMIT, handle, ""));
  }

  @Override
  public FilePipeline openPipeline() {
    return new RemotePipeline(channel, this);
  }

  @Override
  public int getEffectiveUserId() {
    return effectiveUserId;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      channel.closeHandle(handle);
      MemoryCharge.addBytes(handle == JobChannel.PARENT_HANDLE ? 0 : -chargedBytes);
    }
  }

  @Override
  int invokeMkdir(String name, int permissions) {
    return channel
        .call(createRequest(JobOperation.CREATE_DIRECTORY, name, 0, permissions))
        .result();
  }

  @Override
  int invokeRename(String name, Directory destination, String newName, RenameMode mode) {
    return channel.call(createRename(name, destination, newName, mode)).result();
  }

  @Override
  int invokeUnlink(String name, boolean isDirectory) {
    return call(isDirectory ? JobOperation.REMOVE_DIRECTORY : JobOperation.REMOVE_FILE, name)
        .result();
  }

  @Override
  byte[] readAttributes() {
    return callChecked(JobOperation.READ_ATTRIBUTES, "").bytes();
  }
}
