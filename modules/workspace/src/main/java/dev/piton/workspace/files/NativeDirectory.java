package dev.piton.workspace.files;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.piton.model.Utf8;
import dev.piton.workspace.files.Directory.RenameMode;
import dev.piton.workspace.files.ExpectedChildren.Outcome;
import dev.piton.workspace.files.SystemCalls.Call;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A directory that this process has open. */
final class NativeDirectory extends Directory {
  private static final boolean IS_ARM = "aarch64".equals(System.getProperty("os.arch"));
  private static final int O_WRONLY = 01;
  private static final int O_CREAT = 0100;
  private static final int O_EXCL = 0200;
  private static final int O_NONBLOCK = 04000;
  private static final int O_DIRECTORY = IS_ARM ? 040000 : 0200000;
  private static final int O_NOFOLLOW = IS_ARM ? 0100000 : 0400000;
  private static final int O_NOATIME = 01000000;
  private static final int O_CLOEXEC = 02000000;
  private static final int O_PATH = 010000000;
  private static final int AT_FDCWD = -100;
  private static final int AT_SYMLINK_NOFOLLOW = 0x100;
  private static final int AT_REMOVEDIR = 0x200;
  private static final int AT_EMPTY_PATH = 0x1000;
  private static final int LOCK_EXCLUSIVE_NONBLOCKING = 2 | 4;
  private static final long FS_IOC_GETFLAGS = 0x80086601L;
  private static final long FS_IOC_SETFLAGS = 0x40086602L;
  private static final long FS_IOC_FSGETXATTR = 0x801c581fL;
  private static final int FS_TOPDIR_FL = 0x20000;

  private static final int FSXATTR_BYTES = 28;
  private static final int FSXATTR_PROJECT_OFFSET = 12;
  private static final int MAX_XATTR_BYTES = 64 << 10;
  private static final int STATFS_BYTES = 120;
  private static final int STATFS_FLAGS_OFFSET = 80;
  private static final long TMPFS_MAGIC = 0x01021994;
  private static final long ST_NOATIME = 1024;
  private static final int BUFFER_BYTES = 4096;
  private static final int DIRENT_LENGTH_OFFSET = 16;
  private static final int DIRENT_NAME_OFFSET = 19;

  /** Which files of a file system a memory mapping can change without a trace. */
  private enum MappedFiles {
    NONE,
    ACCESSED,
    ALL
  }

  private final SystemCalls calls;

  /** By device, and shared with the parent. A device's number is reused, so it is not static. */
  private final Map<Long, MappedFiles> mappedFiles;

  private int descriptor;
  private boolean wasListed;
  private @Nullable Directory syncView;
  private boolean isSyncView;

  private NativeDirectory(
      SystemCalls calls, @Nullable Directory parent, String name, int descriptor) {
    super(parent, name);
    this.calls = calls;
    this.mappedFiles =
        parent instanceof NativeDirectory above ? above.mappedFiles : new ConcurrentHashMap<>();
    this.descriptor = descriptor;
  }

  static @Nullable Directory openPath(SystemCalls calls, Path path) {
    String text = path.toString();
    int result = invokeAt(calls, Call.OPENAT, AT_FDCWD, text, O_PATH | O_DIRECTORY | O_CLOEXEC, 0);
    if (result < 0 && result != -Errno.ENOENT) {
      throw new SystemCallException("open", text, -result);
    }
    return result < 0 ? null : new NativeDirectory(calls, null, text, result);
  }

  @Override
  public @Nullable Directory findDirectory(String name) {
    int result = invokeAt(Call.OPENAT, name, O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC, 0);
    return isNoDirectory(result)
        ? null
        : new NativeDirectory(calls, this, name, checkResult("open", name, result));
  }

  @Override
  public Directory openDirectory(String name) {
    int result = invokeAt(Call.OPENAT, name, O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC, 0);
    return new NativeDirectory(calls, this, name, checkResult("open", name, result));
  }

  @Override
  public Directory ensureDirectory(String name) {
    createDirectory(name, 0777);
    return openDirectory(name);
  }

  @Override
  public OpenFile createFile(String name, boolean isExecutable) {
    return openForWriting(name, isExecutable, true);
  }

  /** With {@code isExclusive}, {@code name} must not exist. */
  NativeFile openForWriting(String name, boolean isExecutable, boolean isExclusive) {
    int flags = O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC | (isExclusive ? O_EXCL : 0);
    int result = invokeAt(Call.OPENAT, name, flags, isExecutable ? 0777 : 0666);
    return new NativeFile(this, name, checkResult("create", name, result));
  }

  @Override
  public @Nullable OpenFile findFile(String name) {
    // An access would count for FileStatus.mayBeMapped. Only the owner may avoid it.
    int flags = O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
    int result = invokeAt(Call.OPENAT, name, flags | O_NOATIME, 0);
    if (result == -Errno.EPERM) {
      result = invokeAt(Call.OPENAT, name, flags, 0);
    }
    return isNoFile(result) ? null : new NativeFile(this, name, checkResult("open", name, result));
  }

  /** {@code target} must not contain NUL. */
  void createSymlink(String name, byte[] target) {
    try (Arena arena = Arena.ofConfined()) {
      long address =
          arena.allocateFrom(JAVA_BYTE, Arrays.copyOf(target, target.length + 1)).address();
      long nameAddress = FileNames.allocateName(arena, name);
      checkResult(
          "create", name, calls.invoke(Call.SYMLINKAT, address, descriptor, nameAddress, 0, 0));
    }
  }

  /** Gives the file or symlink {@code name} the same name in {@code destination} too. */
  void linkChild(String name, Directory destination) {
    try (Arena arena = Arena.ofConfined()) {
      long address = FileNames.allocateName(arena, name);
      checkResult(
          "link",
          name,
          calls.invoke(Call.LINKAT, descriptor, address, getDescriptor(destination), address, 0));
    }
  }

  @Override
  public byte[] readSymlink(String name) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(BUFFER_BYTES);
      int result = invokeAt(Call.READLINKAT, name, buffer.address(), BUFFER_BYTES);
      return buffer.asSlice(0, checkResult("read", name, result)).toArray(JAVA_BYTE);
    }
  }

  @Override
  public @Nullable FileStatus findStatus(String name) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment struct = arena.allocate(FileStatus.STRUCT_BYTES, Long.BYTES);
      int result =
          calls.invoke(
              Call.STATX,
              descriptor,
              FileNames.allocateName(arena, name),
              AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH,
              FileStatus.BASIC_FIELDS,
              struct.address());
      return checkResultExcept(Errno.ENOENT, "stat", name, result)
          ? FileStatus.readFrom(struct, this)
          : null;
    }
  }

  @Override
  public List<String> listNames() {
    List<String> names = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      visitNames(
          arena.allocate(BUFFER_BYTES, Long.BYTES),
          (bytes, start, end) -> names.add(FileNames.decodeName(bytes, start, end - start)));
    }
    names.sort(Utf8.ORDER);
    return names;
  }

  /** Returns {@link FileStatus#mayBeMapped} for a regular file in this directory. */
  boolean mayBeMapped(long device, boolean wasAccessed) {
    MappedFiles files = mappedFiles.computeIfAbsent(device, _ -> readMappedFiles());
    return files == MappedFiles.ALL || (files == MappedFiles.ACCESSED && wasAccessed);
  }

  private MappedFiles readMappedFiles() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment struct = arena.allocate(STATFS_BYTES, Long.BYTES);
      if (calls.invoke(Call.FSTATFS, descriptor, struct.address(), 0, 0, 0) < 0
          || struct.get(JAVA_LONG, 0) != TMPFS_MAGIC) {
        return MappedFiles.NONE;
      }
      return (struct.get(JAVA_LONG, STATFS_FLAGS_OFFSET) & ST_NOATIME) != 0
          ? MappedFiles.ALL
          : MappedFiles.ACCESSED;
    }
  }

  /** {@code expected} is the encoding of {@link ExpectedChildren}. */
  Outcome compareChildren(byte[] expected) {
    ByteBuffer fields = ByteBuffer.wrap(expected).order(ByteOrder.LITTLE_ENDIAN);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(BUFFER_BYTES + expected.length, Long.BYTES);
      MemorySegment.copy(expected, 0, buffer, JAVA_BYTE, BUFFER_BYTES, expected.length);
      for (int offset = ExpectedChildren.HEADER_BYTES; offset < expected.length; offset++) {
        long fingerprint = fields.getLong(offset);
        offset += Long.BYTES;
        long name = buffer.address() + BUFFER_BYTES + offset;
        if (calls.invoke(
                Call.STATX,
                descriptor,
                name,
                AT_SYMLINK_NOFOLLOW,
                FileStatus.BASIC_FIELDS,
                buffer.address())
            < 0) {
          return Outcome.DIFFERENT;
        }
        FileStatus status = FileStatus.readFrom(buffer, this);
        if (status.isMountRoot()
            || status.mayBeMapped()
            || status.computeFingerprint(fields.getLong(0)) != fingerprint) {
          return Outcome.DIFFERENT;
        }
        while (expected[offset] != 0) {
          offset++;
        }
      }
      long[] hashSum = {0};
      visitNames(
          buffer,
          (bytes, start, end) -> hashSum[0] += ExpectedChildren.hashName(bytes, start, end));
      return hashSum[0] == fields.getLong(Long.BYTES) ? Outcome.EQUAL : Outcome.EQUAL_FILES;
    }
  }

  private interface NameVisitor {
    void visitName(byte[] bytes, int start, int end);
  }

  private void visitNames(MemorySegment buffer, NameVisitor visitor) {
    if (wasListed) {
      checkResult("list", "", calls.invoke(Call.LSEEK, descriptor, 0, 0, 0, 0));
    }
    wasListed = true;
    while (true) {
      int result = calls.invoke(Call.GETDENTS64, descriptor, buffer.address(), BUFFER_BYTES, 0, 0);
      // ENOENT means that the directory was removed.
      if (!checkResultExcept(Errno.ENOENT, "list", "", result) || result == 0) {
        return;
      }
      parseNames(buffer.asSlice(0, result).toArray(JAVA_BYTE), visitor);
    }
  }

  private static void parseNames(byte[] records, NameVisitor visitor) {
    ByteBuffer buffer = ByteBuffer.wrap(records).order(ByteOrder.nativeOrder());
    for (int offset = 0;
        offset < records.length;
        offset += buffer.getShort(offset + DIRENT_LENGTH_OFFSET)) {
      int start = offset + DIRENT_NAME_OFFSET;
      int end = start;
      while (records[end] != 0) {
        end++;
      }
      boolean isDots = end - start <= 2 && records[start] == '.' && records[end - 1] == '.';
      if (!isDots) {
        visitor.visitName(records, start, end);
      }
    }
  }

  @Override
  int invokeMkdir(String name, int permissions) {
    return invokeAt(Call.MKDIRAT, name, permissions, 0);
  }

  @Override
  int invokeRename(String name, Directory destination, String newName, RenameMode mode) {
    try (Arena arena = Arena.ofConfined()) {
      return calls.invoke(
          Call.RENAMEAT2,
          descriptor,
          FileNames.allocateName(arena, name),
          getDescriptor(destination),
          FileNames.allocateName(arena, newName),
          mode.flags);
    }
  }

  @Override
  int invokeUnlink(String name, boolean isDirectory) {
    return invokeAt(Call.UNLINKAT, name, isDirectory ? AT_REMOVEDIR : 0, 0);
  }

  @Override
  public void removeTree(String name) {
    TreeRemoval.removeTree(this, name);
  }

  @Override
  public boolean removeEmptyTree(String name) {
    return TreeRemoval.removeEmptyTree(this, name);
  }

  @Override
  public void setPermissions(int permissions) {
    setChildPermissions(".", permissions);
  }

  /** {@code name} must not be a symlink. */
  void setChildPermissions(String name, int permissions) {
    checkResult("change the mode of", name, invokeAt(Call.FCHMODAT, name, permissions, 0));
  }

  @Override
  public boolean tryLockChild(String name, Directory child) {
    int result =
        calls.invoke(Call.FLOCK, getDescriptor(child), LOCK_EXCLUSIVE_NONBLOCKING, 0, 0, 0);
    return checkResultExcept(Errno.EAGAIN, "lock", name, result)
        && child.getStatus().isSameInode(findStatus(name));
  }

  @Override
  public void markTopDirectory() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment flags = arena.allocate(Long.BYTES, Long.BYTES);
      if (calls.invoke(Call.IOCTL, descriptor, FS_IOC_GETFLAGS, flags.address(), 0, 0) == 0) {
        flags.set(JAVA_INT, 0, flags.get(JAVA_INT, 0) | FS_TOPDIR_FL);
        calls.invoke(Call.IOCTL, descriptor, FS_IOC_SETFLAGS, flags.address(), 0, 0);
      }
    }
  }

  /** An attribute that the file system does not support reads as absent. */
  @Override
  byte[] readAttributes() {
    ByteArrayOutputStream attributes = new ByteArrayOutputStream();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment flags = arena.allocate(FSXATTR_BYTES, Long.BYTES);
      MemorySegment project = arena.allocate(FSXATTR_BYTES, Long.BYTES);
      calls.invoke(Call.IOCTL, descriptor, FS_IOC_GETFLAGS, flags.address(), 0, 0);
      calls.invoke(Call.IOCTL, descriptor, FS_IOC_FSGETXATTR, project.address(), 0, 0);
      attributes.writeBytes(
          ByteBuffer.allocate(2 * Integer.BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .putInt(flags.get(JAVA_INT, 0))
              .putInt(project.get(JAVA_INT, FSXATTR_PROJECT_OFFSET))
              .array());
      if (calls.invoke(Call.FLISTXATTR, descriptor, 0, 0, 0, 0) <= 0) {
        return attributes.toByteArray();
      }
      MemorySegment names = arena.allocate(MAX_XATTR_BYTES);
      MemorySegment value = arena.allocate(MAX_XATTR_BYTES);
      int namesLength =
          calls.invoke(Call.FLISTXATTR, descriptor, names.address(), MAX_XATTR_BYTES, 0, 0);
      for (int start = 0, end = 0; end < namesLength; end++) {
        if (names.get(JAVA_BYTE, end) == 0) {
          long name = names.address() + start;
          int length =
              calls.invoke(Call.FGETXATTR, descriptor, name, value.address(), MAX_XATTR_BYTES, 0);
          attributes.writeBytes(names.asSlice(start, end + 1 - start).toArray(JAVA_BYTE));
          attributes.writeBytes(value.asSlice(0, Math.max(length, 0)).toArray(JAVA_BYTE));
          start = end + 1;
        }
      }
    }
    return attributes.toByteArray();
  }

  @Override
  public FilePipeline openPipeline() {
    return new NativePipeline(this);
  }

  @Override
  public void sync() {
    checkResult("sync", "", calls.invoke(Call.FSYNC, descriptor, 0, 0, 0, 0));
    runInSyncView(Directory::sync);
  }

  @Override
  public void setSyncView(Directory view) {
    syncView = view;
    ((NativeDirectory) view).isSyncView = true;
  }

  /** Passes {@code action} this directory as the view of {@link #setSyncView} shows it, if any. */
  void runInSyncView(Consumer<Directory> action) {
    if (syncView != null) {
      action.accept(syncView);
    } else if (parent instanceof NativeDirectory nativeParent && !isSyncView) {
      nativeParent.runInSyncView(view -> {
        try (Directory child = view.findDirectory(ownName)) {
          if (child != null) {
            action.accept(child);
          }
        }
      });
    }
  }

  @Override
  public List<String> listMountPoints() {
    try (Directory process = openPath(calls, Path.of("/proc/self"));
        Directory descriptors = process == null ? null : process.findDirectory("fd")) {
      byte[] table = process == null ? null : Directories.findContent(process, "mountinfo");
      return table == null || descriptors == null
          ? List.of()
          : MountTable.listMountPoints(
              table, descriptors.readSymlink(Integer.toString(descriptor)));
    }
  }

  @Override
  public int getEffectiveUserId() {
    return calls.invoke(Call.GETEUID, 0, 0, 0, 0, 0);
  }

  @Override
  public void close() {
    if (syncView != null) {
      syncView.close();
      syncView = null;
    }
    if (descriptor >= 0) {
      calls.invoke(Call.CLOSE, descriptor, 0, 0, 0, 0);
      descriptor = -1;
    }
  }

  SystemCalls getCalls() {
    return calls;
  }

  private static int getDescriptor(Directory directory) {
    return ((NativeDirectory) directory).descriptor;
  }

  private int invokeAt(Call call, String name, long third, long fourth) {
    return invokeAt(calls, call, descriptor, name, third, fourth);
  }

  private static int invokeAt(
      SystemCalls calls, Call call, int descriptor, String name, long third, long fourth) {
    byte[] encoded = FileNames.encodeName(name);
    if (encoded.length > ScratchBuffer.CAPACITY_BYTES) {
      return -Errno.ENAMETOOLONG;
    }
    long address = ScratchBuffer.copyBytes(encoded, 0, encoded.length);
    return calls.invoke(call, descriptor, address, third, fourth, 0);
  }
}
