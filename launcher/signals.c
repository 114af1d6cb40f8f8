/* Cancellation, and the output that it ends, for a command that another process runs. */
#define _GNU_SOURCE
#include "launcher.h"

#include <errno.h>
#include <poll.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { CANCELLATION_TIMEOUT_SECONDS = 10, REPEATED_SIGNAL_MILLISECONDS = 1000 };

volatile sig_atomic_t received_signal;
static volatile sig_atomic_t cancelled_connection = -1;
static volatile sig_atomic_t shutdown_mode;
static volatile sig_atomic_t is_committing;
static volatile int64_t first_signal_milliseconds;

/* Process 1 of a container ignores a signal that has no handler. */
_Noreturn void exit_by_signal(int signal_number) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal_number);
  signal(signal_number, SIG_DFL);
  sigprocmask(SIG_UNBLOCK, &signals, NULL);
  raise(signal_number);
  _exit(128 + signal_number);
}

/*
 * The first signal cancels the command and lets it clean up. A later one, or the alarm, does not wait, except for a
 * commit, which the host's timeout bounds. GNU timeout sends its signal twice, which counts as one.
 */
static void handle_signal(int signal_number) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  int64_t milliseconds = (int64_t)now.tv_sec * 1000 + now.tv_nsec / 1000000;
  if (received_signal) {
    if (is_committing || milliseconds - first_signal_milliseconds < REPEATED_SIGNAL_MILLISECONDS) return;
    exit_by_signal(received_signal);
  }
  first_signal_milliseconds = milliseconds;
  int saved_errno = errno;
  received_signal = signal_number;
  shutdown(cancelled_connection, shutdown_mode);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_signal}, NULL);
  alarm(CANCELLATION_TIMEOUT_SECONDS);
  errno = saved_errno;
}

/* A signal that the caller ignores stays ignored. */
static void replace_handlers(void (*handler)(int)) {
  static const int SIGNALS[] = {SIGINT, SIGTERM, SIGHUP};
  for (size_t index = 0; index < LENGTH(SIGNALS); index++) {
    struct sigaction previous;
    if (sigaction(SIGNALS[index], NULL, &previous) == 0 && previous.sa_handler != SIG_IGN) {
      sigaction(SIGNALS[index], &(struct sigaction){.sa_handler = handler}, NULL);
    }
  }
}

void install_signal_handlers(void) {
  replace_handlers(handle_signal);
  /* As in a JVM, a file size limit is an error. */
  signal(SIGXFSZ, SIG_IGN);
}

void restore_signal_handlers(void) {
  replace_handlers(SIG_DFL);
  if (received_signal) exit_by_signal(received_signal);
}

void set_committing(bool value) { is_committing = value; }

void set_cancelled_connection(int connection, int mode) {
  shutdown_mode = mode;
  cancelled_connection = connection;
  if (received_signal) shutdown(connection, mode);
}

/* Returns whether to repeat a write that failed. The caller's streams may be non-blocking. */
static bool wait_for_retry(int descriptor) {
  if (errno != EAGAIN) return errno == EINTR;
  poll(&(struct pollfd){.fd = descriptor, .events = POLLOUT}, 1, -1);
  return true;
}

bool write_output(int descriptor, const char *bytes, size_t length) {
  for (size_t offset = 0; offset < length && !received_signal;) {
    ssize_t count = write(descriptor, bytes + offset, length - offset);
    if (count < 0 && errno == EPIPE) exit_by_signal(SIGPIPE);
    if (count < 0 && !wait_for_retry(descriptor)) return false;
    if (count > 0) offset += (size_t)count;
  }
  return true;
}
