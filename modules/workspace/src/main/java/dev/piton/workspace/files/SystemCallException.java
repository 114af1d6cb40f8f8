package dev.piton.workspace.files;

/** A failed system call. */
public final class SystemCallException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int errno;

  public SystemCallException(String operation, String path, int errno) {
    super("cannot " + operation + " " + path + ": " + Errno.describe(errno));
    this.errno = errno;
  }

  public int getErrno() {
    return errno;
  }

  /** Returns whether permissions or the file system rule the operation out, so another may work. */
  public boolean isUnsupported() {
    return switch (errno) {
      case Errno.EACCES,
          Errno.EPERM,
          Errno.EROFS,
          Errno.EINVAL,
          Errno.EXDEV,
          Errno.EBUSY,
          Errno.EMLINK,
          Errno.ENOSYS,
          Errno.EOPNOTSUPP ->
          true;
      default -> false;
    };
  }
}
