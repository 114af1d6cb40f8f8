/*
 * Finds or starts the daemon. The launcher binds the socket itself and passes it to the JVM as
 * standard input, so commands that arrive while the JVM starts wait in the listen queue, and are
 * reset if it fails to start.
 */
#define _GNU_SOURCE
#include "launcher.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

enum {
  LISTEN_QUEUE_LENGTH = 4096,
  SEND_TIMEOUT_SECONDS = 10,
  LOCK_ATTEMPT_COUNT = 2000,
  LOCK_RETRY_MICROSECONDS = 1000,
  MAX_SOCKET_PATH = sizeof(((struct sockaddr_un *)0)->sun_path),
};

/* Stores the path of a directory that only this user can enter, creating it if it is absent. */
static bool find_socket_directory(char path[static MAX_SOCKET_PATH]) {
  const char *parent = getenv("XDG_RUNTIME_DIR");
  if (parent == NULL || parent[0] != '/' || access(parent, W_OK) != 0) parent = "/tmp";
  if (snprintf(path, MAX_SOCKET_PATH, "%s/piton-daemon-%u", parent, geteuid()) >= MAX_SOCKET_PATH) {
    return false;
  }
  struct stat status;
  if (lstat(path, &status) != 0) {
    if ((mkdir(path, 0700) != 0 && errno != EEXIST) || lstat(path, &status) != 0) return false;
  }
  return S_ISDIR(status.st_mode) && status.st_uid == geteuid() && (status.st_mode & 077) == 0;
}

/* Fails with ENOENT or ECONNREFUSED exactly when no daemon listens. */
static int connect_socket(const struct sockaddr_un *address) {
  int connection = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (connection < 0) return -1;
  struct timeval timeout = {.tv_sec = SEND_TIMEOUT_SECONDS};
  setsockopt(connection, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
  int error = EACCES;
  struct ucred peer;
  socklen_t peer_size = sizeof peer;
  if (connect(connection, (const struct sockaddr *)address, sizeof *address) != 0) {
    error = errno;
  } else if (getsockopt(connection, SOL_SOCKET, SO_PEERCRED, &peer, &peer_size) == 0 &&
             peer.uid == geteuid()) {
    return connection;
  }
  close(connection);
  errno = error;
  return -1;
}

static bool is_daemon_absent(int connection) {
  return connection < 0 && (errno == ENOENT || errno == ECONNREFUSED);
}

/* A descriptor that the daemon kept could hold the caller's pipe or lock open forever. */
static void close_inherited_descriptors(void) {
  DIR *directory = opendir("/proc/self/fd");
  if (directory == NULL) _exit(1);
  for (struct dirent *entry; (entry = readdir(directory)) != NULL;) {
    int descriptor = atoi(entry->d_name);
    if (descriptor > STDERR_FILENO) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
}

static void reset_signals(void) {
  for (int signal_number = 1; signal_number < NSIG; signal_number++) signal(signal_number, SIG_DFL);
  sigset_t empty_set;
  sigemptyset(&empty_set);
  sigprocmask(SIG_SETMASK, &empty_set, NULL);
}

/* Runs in the detached child. The environment is minimal, so it holds no caller's token. */
static _Noreturn void exec_daemon(const char *java_script, int listener, const char *socket_path) {
  char log_path[MAX_SOCKET_PATH + sizeof ".log"];
  strcpy(stpcpy(log_path, socket_path), ".log");
  int log = open(log_path, O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0600);
  if (log < 0 || dup2(listener, STDIN_FILENO) < 0 || dup2(log, STDOUT_FILENO) < 0 ||
      dup2(log, STDERR_FILENO) < 0 || chdir("/") != 0) {
    _exit(1);
  }
  close_inherited_descriptors();
  reset_signals();
  char *environment[] = {NULL, NULL, NULL};
  size_t variable_count = 0;
  for (char **variable = environ; *variable != NULL && variable_count < 2; variable++) {
    if (strncmp(*variable, "PATH=", strlen("PATH=")) == 0 ||
        strncmp(*variable, "PITON_JAVA_OPTIONS=", strlen("PITON_JAVA_OPTIONS=")) == 0) {
      environment[variable_count++] = *variable;
    }
  }
  execle(java_script, java_script, "--daemon", socket_path, (char *)NULL, environment);
  _exit(1);
}

/* Requires the directory's lock. Returns the first connection to the new daemon, or -1. */
static int start_daemon(const char *java_script, const struct sockaddr_un *address) {
  int listener = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (listener < 0) return -1;
  unlink(address->sun_path);
  int connection = -1;
  if (bind(listener, (const struct sockaddr *)address, sizeof *address) == 0 &&
      listen(listener, LISTEN_QUEUE_LENGTH) == 0) {
    pid_t child = fork();
    if (child == 0) {
      /* In a session of its own, the daemon gets no signal that is meant for the caller's group. */
      if (setsid() >= 0 && fork() == 0) exec_daemon(java_script, listener, address->sun_path);
      _exit(0);
    }
    if (child > 0) {
      waitpid(child, NULL, 0);
      connection = connect_socket(address);
    }
  }
  close(listener);
  return connection;
}

/* Polls, because a holder that is stopped must not block every command. */
static bool lock_directory(int directory) {
  for (int attempt = 0; attempt < LOCK_ATTEMPT_COUNT; attempt++) {
    if (flock(directory, LOCK_EX | LOCK_NB) == 0) return true;
    if (errno != EWOULDBLOCK) return false;
    usleep(LOCK_RETRY_MICROSECONDS);
  }
  return false;
}

int connect_to_daemon(const char *java_script, uint64_t key) {
  char directory_path[MAX_SOCKET_PATH];
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  if (!find_socket_directory(directory_path) ||
      snprintf(address.sun_path, MAX_SOCKET_PATH, "%s/%016" PRIx64, directory_path, key) >= MAX_SOCKET_PATH) {
    return -1;
  }
  int connection = connect_socket(&address);
  if (!is_daemon_absent(connection)) return connection;

  int directory = open(directory_path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (directory < 0) return -1;
  if (lock_directory(directory)) {
    connection = connect_socket(&address);
    if (is_daemon_absent(connection)) connection = start_daemon(java_script, &address);
    flock(directory, LOCK_UN);
  }
  close(directory);
  return connection;
}
