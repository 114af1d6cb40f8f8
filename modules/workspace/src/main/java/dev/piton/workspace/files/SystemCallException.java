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

  public boolean isPermissionDenied() {
    return errno == Errno.EACCES || errno == Errno.EPERM || errno == Errno.EROFS;
  }
}
