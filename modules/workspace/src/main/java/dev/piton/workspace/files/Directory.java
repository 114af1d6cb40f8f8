package dev.piton.workspace.files;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.Objects.requireNonNull;

import dev.piton.model.Utf8;
import dev.piton.workspace.files.SystemCalls.Call;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An open directory. Every method takes one name and never follows a symlink, so nothing reached
 * through an instance lies outside it. Failures throw {@link SystemCallException}. Thread-safe,
 * except for {@link #listNames} and {@link #close}.
 */
public final class Directory implements AutoCloseable {
  /** What {@link #renameChild} does if the new name exists. The order is that of the flags. */
  public enum RenameMode {
    REPLACE,
    NO_REPLACE,
    EXCHANGE
  }

  private static final boolean IS_ARM = "aarch64".equals(System.getProperty("os.arch"));
  private static final int O_WRONLY = 01;
  private static final int O_CREAT = 0100;
  private static final int O_EXCL = 0200;
  private static final int O_NONBLOCK = 04000;
  private static final int O_DIRECTORY = IS_ARM ? 040000 : 0200000;
  private static final int O_NOFOLLOW = IS_ARM ? 0100000 : 0400000;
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

  /** A hash index, extents and inline data, which depend only on a directory's size. */
  private static final int FS_LAYOUT_FLAGS = 0x1000 | 0x80000 | 0x10000000;

  private static final int FSXATTR_BYTES = 28;
  private static final int FSXATTR_PROJECT_OFFSET = 12;
  private static final int MAX_XATTR_BYTES = 64 << 10;
  private static final int BUFFER_BYTES = 4096;
  private static final int DIRENT_LENGTH_OFFSET = 16;
  private static final int DIRENT_NAME_OFFSET = 19;

  private final SystemCalls calls;
  private final @Nullable Directory parent;
  private final String ownName;
  private int descriptor;
  private boolean wasListed;

  private Directory(SystemCalls calls, @Nullable Directory parent, String ownName, int descriptor) {
    this.calls = calls;
    this.parent = parent;
    this.ownName = ownName;
    this.descriptor = descriptor;
  }

  /**
   * Opens the absolute {@code path}, following symlinks, or returns null if it is absent. The
   * result gives access to children only, which needs no read permission.
   */
  public static @Nullable Directory findPath(SystemCalls calls, Path path) {
    String text = path.toString();
    int result = invokeAt(calls, Call.OPENAT, AT_FDCWD, text, O_PATH | O_DIRECTORY | O_CLOEXEC, 0);
    if (result < 0 && result != -Errno.ENOENT) {
      throw new SystemCallException("open", text, -result);
    }
    return result < 0 ? null : new Directory(calls, null, text, result);
  }

  /** Returns null if {@code name} is absent or is anything but a directory. */
  public @Nullable Directory findDirectory(String name) {
    int result = invokeAt(Call.OPENAT, name, O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC, 0);
    return result == -Errno.ENOENT || result == -Errno.ENOTDIR || result == -Errno.ELOOP
        ? null
        : new Directory(calls, this, name, checkResult("open", name, result));
  }

  public Directory openDirectory(String name) {
    int result = invokeAt(Call.OPENAT, name, O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC, 0);
    return new Directory(calls, this, name, checkResult("open", name, result));
  }

  /** Returns false if {@code name} exists. The umask applies to {@code permissions}. */
  public boolean createDirectory(String name, int permissions) {
    return checkResultExcept(
        Errno.EEXIST, "create", name, invokeAt(Call.MKDIRAT, name, permissions, 0));
  }

  public Directory ensureDirectory(String name) {
    createDirectory(name, 0777);
    return openDirectory(name);
  }

  /** Opens {@code name} for writing. With {@code isExclusive}, it must not exist. */
  public OpenFile createFile(String name, boolean isExecutable, boolean isExclusive) {
    int flags = O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC | (isExclusive ? O_EXCL : 0);
    int result = invokeAt(Call.OPENAT, name, flags, isExecutable ? 0777 : 0666);
    return new OpenFile(this, name, checkResult("create", name, result));
  }

  /** Opens {@code name} for reading; returns null if it is absent or a symlink. */
  public @Nullable OpenFile findFile(String name) {
    int result = invokeAt(Call.OPENAT, name, O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0);
    return result == -Errno.ENOENT || result == -Errno.ELOOP
        ? null
        : new OpenFile(this, name, checkResult("open", name, result));
  }

  public OpenFile openFile(String name) {
    OpenFile file = findFile(name);
    if (file == null) {
      throw new SystemCallException("open", describeChild(name), Errno.ENOENT);
    }
    return file;
  }

  /** {@code target} must not contain NUL. */
  public void createSymlink(String name, byte[] target) {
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
          calls.invoke(Call.LINKAT, descriptor, address, destination.descriptor, address, 0));
    }
  }

  public byte[] readSymlink(String name) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(BUFFER_BYTES);
      int result = invokeAt(Call.READLINKAT, name, buffer.address(), BUFFER_BYTES);
      return buffer.asSlice(0, checkResult("read", name, result)).toArray(JAVA_BYTE);
    }
  }

  /** Returns null if {@code name} is absent. */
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
          ? FileStatus.readFrom(struct)
          : null;
    }
  }

  public FileStatus getStatus() {
    return requireNonNull(findStatus(""), "an open directory has no status");
  }

  /** Returns the children's names in the order of a tree. */
  public List<String> listNames() {
    if (wasListed) {
      checkResult("list", "", calls.invoke(Call.LSEEK, descriptor, 0, 0, 0, 0));
    }
    wasListed = true;
    List<String> names = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(BUFFER_BYTES, Long.BYTES);
      while (true) {
        int result =
            calls.invoke(Call.GETDENTS64, descriptor, buffer.address(), BUFFER_BYTES, 0, 0);
        // ENOENT means that the directory was removed.
        if (!checkResultExcept(Errno.ENOENT, "list", "", result) || result == 0) {
          break;
        }
        parseNames(buffer.asSlice(0, result).toArray(JAVA_BYTE), names);
      }
    }
    names.sort(Utf8.ORDER);
    return names;
  }

  private static void parseNames(byte[] records, List<String> names) {
    ByteBuffer buffer = ByteBuffer.wrap(records).order(ByteOrder.nativeOrder());
    for (int offset = 0;
        offset < records.length;
        offset += buffer.getShort(offset + DIRENT_LENGTH_OFFSET)) {
      int start = offset + DIRENT_NAME_OFFSET;
      int end = start;
      while (records[end] != 0) {
        end++;
      }
      String name = FileNames.decodeName(records, start, end - start);
      if (!name.equals(".") && !name.equals("..")) {
        names.add(name);
      }
    }
  }

  /** Returns false if {@code newName} exists and cannot be replaced under {@code mode}. */
  public boolean renameChild(String name, Directory destination, String newName, RenameMode mode) {
    int flags =
        switch (mode) {
          case REPLACE -> 0;
          case NO_REPLACE -> 1;
          case EXCHANGE -> 2;
        };
    int result;
    try (Arena arena = Arena.ofConfined()) {
      result =
          calls.invoke(
              Call.RENAMEAT2,
              descriptor,
              FileNames.allocateName(arena, name),
              destination.descriptor,
              FileNames.allocateName(arena, newName),
              flags);
    }
    if (result == -Errno.EINVAL && mode == RenameMode.NO_REPLACE) {
      // NFS supports no flags.
      return destination.findStatus(newName) == null
          && renameChild(name, destination, newName, RenameMode.REPLACE);
    }
    return result != -Errno.ENOTEMPTY
        && destination.checkResultExcept(Errno.EEXIST, "rename to", newName, result);
  }

  /** Returns false if {@code name} is a directory. An absent name counts as removed. */
  public boolean removeFile(String name) {
    int result = invokeAt(Call.UNLINKAT, name, 0, 0);
    return result == -Errno.ENOENT || checkResultExcept(Errno.EISDIR, "remove", name, result);
  }

  /** Returns whether {@code name} was an empty directory and is now removed. */
  public boolean removeEmptyDirectory(String name) {
    int result = invokeAt(Call.UNLINKAT, name, AT_REMOVEDIR, 0);
    return result != -Errno.ENOENT
        && result != -Errno.ENOTDIR
        && result != -Errno.EBUSY
        && checkResultExcept(Errno.ENOTEMPTY, "remove", name, result);
  }

  /** {@code name} must not be a symlink. */
  public void setPermissions(String name, int permissions) {
    checkResult("change the mode of", name, invokeAt(Call.FCHMODAT, name, permissions, 0));
  }

  /** Takes an exclusive lock that ends with {@link #close} or with the process. */
  public boolean tryLock() {
    int result = calls.invoke(Call.FLOCK, descriptor, LOCK_EXCLUSIVE_NONBLOCKING, 0, 0, 0);
    return checkResultExcept(Errno.EAGAIN, "lock", "", result);
  }

  /**
   * Tells ext4 that the subdirectories are unrelated, as {@code chattr +T} does, so that it spreads
   * them over its block groups. It is only a hint, so a refusal is ignored.
   */
  public void markTopDirectory() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment flags = arena.allocate(Long.BYTES, Long.BYTES);
      if (calls.invoke(Call.IOCTL, descriptor, FS_IOC_GETFLAGS, flags.address(), 0, 0) == 0) {
        flags.set(JAVA_INT, 0, flags.get(JAVA_INT, 0) | FS_TOPDIR_FL);
        calls.invoke(Call.IOCTL, descriptor, FS_IOC_SETFLAGS, flags.address(), 0, 0);
      }
    }
  }

  /**
   * Returns whether {@code other} has the same owners, permissions, extended attributes, flags and
   * project. Those decide who may use a directory, and what its new files inherit.
   */
  public boolean hasSameAccess(Directory other) {
    FileStatus status = getStatus();
    FileStatus otherStatus = other.getStatus();
    return status.ownerId() == otherStatus.ownerId()
        && status.groupId() == otherStatus.groupId()
        && status.mode() == otherStatus.mode()
        && Arrays.equals(readAttributes(), other.readAttributes());
  }

  /** An attribute that the file system does not support reads as absent. */
  private byte[] readAttributes() {
    ByteArrayOutputStream attributes = new ByteArrayOutputStream();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment flags = arena.allocate(FSXATTR_BYTES, Long.BYTES);
      MemorySegment project = arena.allocate(FSXATTR_BYTES, Long.BYTES);
      calls.invoke(Call.IOCTL, descriptor, FS_IOC_GETFLAGS, flags.address(), 0, 0);
      calls.invoke(Call.IOCTL, descriptor, FS_IOC_FSGETXATTR, project.address(), 0, 0);
      attributes.writeBytes(
          ByteBuffer.allocate(2 * Integer.BYTES)
              .putInt(flags.get(JAVA_INT, 0) & ~FS_LAYOUT_FLAGS)
              .putInt(project.get(JAVA_INT, FSXATTR_PROJECT_OFFSET))
              .array());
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

  public FilePipeline openPipeline() {
    return new NativePipeline(this);
  }

  public void sync() {
    checkResult("sync", "", calls.invoke(Call.FSYNC, descriptor, 0, 0, 0, 0));
  }

  public int getEffectiveUserId() {
    return calls.invoke(Call.GETEUID, 0, 0, 0, 0, 0);
  }

  /** Returns the path at which {@code name} was reached, for messages. */
  public String describeChild(String name) {
    Deque<String> names = new ArrayDeque<>(name.isEmpty() ? List.of() : List.of(name));
    for (Directory ancestor = this; ancestor != null; ancestor = ancestor.parent) {
      names.addFirst(ancestor.ownName);
    }
    return String.join("/", names).replace("//", "/");
  }

  @Override
  public void close() {
    if (descriptor >= 0) {
      calls.invoke(Call.CLOSE, descriptor, 0, 0, 0, 0);
      descriptor = -1;
    }
  }

  SystemCalls getCalls() {
    return calls;
  }

  int checkResult(String operation, String name, int result) {
    if (result < 0) {
      throw new SystemCallException(operation, describeChild(name), -result);
    }
    return result;
  }

  private boolean checkResultExcept(int expectedErrno, String operation, String name, int result) {
    return result != -expectedErrno && checkResult(operation, name, result) >= 0;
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
