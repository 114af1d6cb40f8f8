package dev.piton.workspace.files;

/**
 * The boundary to the kernel, at which tests inject faults. NIO offers neither {@code mkdirat},
 * {@code renameat2} nor {@code flock}, and encodes names by the locale. Thread-safe.
 */
@FunctionalInterface
public interface SystemCalls {
  /** A C library function, named in upper case. */
  enum Call {
    OPENAT,
    CLOSE,
    READ,
    PWRITE,
    FSYNC,
    FLOCK,
    FCHMODAT,
    STATX,
    GETDENTS64,
    LSEEK,
    MKDIRAT,
    SYMLINKAT,
    LINKAT,
    FLISTXATTR,
    FGETXATTR,
    READLINKAT,
    RENAMEAT2,
    UNLINKAT,
    IOCTL,
    GETEUID,
    FSTATFS,
    SYNC_FILE_RANGE
  }

  /** Returns the function's result, or the negated {@code errno}. Unused arguments are zero. */
  int invoke(Call call, long first, long second, long third, long fourth, long fifth);

  static SystemCalls getNative() {
    return NativeSystemCalls.INSTANCE;
  }
}
