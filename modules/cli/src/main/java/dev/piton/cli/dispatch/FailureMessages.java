package dev.piton.cli.dispatch;

import dev.piton.api.MainUnavailableException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;

/** Turns a command's exception into its error message. */
final class FailureMessages {
  private FailureMessages() {}

  static String describeFailure(Throwable failure, boolean includeStackTrace) {
    if (!includeStackTrace) {
      return describeCause(failure);
    }
    StringWriter stackTrace = new StringWriter();
    failure.printStackTrace(new PrintWriter(stackTrace));
    return describeCause(failure) + "\n" + stackTrace.toString().stripTrailing();
  }

  /** The JDK's file exceptions carry only a path as their message. */
  private static String describeCause(Throwable failure) {
    return switch (failure) {
      case UncheckedIOException e
          when e.getCause() != null && String.valueOf(e.getCause()).equals(e.getMessage()) ->
          describeCause(e.getCause());
      case MainUnavailableException e when e.getLastKnown() != null ->
          "%s\nlast_known=%s is a former tip of main; pass it as --rev if that is recent enough"
              .formatted(e.getMessage(), e.getLastKnown());
      case NoSuchFileException e -> e.getFile() + ": no such file or directory";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e -> e.getFile() + ": already exists";
      case NotDirectoryException e -> e.getFile() + ": not a directory";
      case DirectoryNotEmptyException e -> e.getFile() + ": directory not empty";
      case InterruptedException _, ClosedByInterruptException _ -> "interrupted";
      case InterruptedIOException e when e.getMessage() == null -> "interrupted";
      default -> Objects.requireNonNullElseGet(failure.getMessage(), failure::toString);
    };
  }
}
