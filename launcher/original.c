/*
 * A checkout from inside a workspace moves it into the staging directory for a while, and a substitute
 * takes its path; see RootExchange.java. If that checkout was interrupted, its caller is still there.
 * No host can reach the substitute from there, so this process moves the original back.
 */
#define _GNU_SOURCE
#include "protocol.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

/* One minute, as in LockedWorkspace.java. */
enum { LOCK_POLL_MICROSECONDS = 5000, MAX_LOCK_ATTEMPT_COUNT = 12000 };

/* Each needs another checkout, or a symlink that leads back. */
enum { MAX_DISPLACEMENT_COUNT = 100 };

/* Stores the content of ROOT/.piton/NAME, or an empty string. */
static void read_record(int parent, const char *root, const char *name, char text[static PATH_MAX]) {
  int length = snprintf(text, PATH_MAX, "%s/.piton/%s", root, name);
  int file = length < PATH_MAX ? openat(parent, text, O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC) : -1;
  ssize_t size = file < 0 ? 0 : read(file, text, PATH_MAX - 1);
  text[size < 0 ? 0 : size] = '\0';
  if (file >= 0) close(file);
}

static bool is_locked_by_other(int parent, const char *path) {
  int directory = openat(parent, path, O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  bool is_locked = flock(directory, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  if (directory >= 0) close(directory);
  return is_locked;
}

/* Returns false if another command holds one of the two roots. */
static bool try_exchange_roots(int parent, const char *original_path) {
  char target_name[PATH_MAX], recorded_path[PATH_MAX];
  read_record(parent, original_path, "substituted", target_name);
  if (!is_legal_name(target_name)) return !is_locked_by_other(parent, original_path);
  int original = openat(parent, original_path, O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  int substitute = openat(parent, target_name, O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  bool is_locked = flock(substitute, LOCK_EX | LOCK_NB) == 0 && flock(original, LOCK_EX | LOCK_NB) == 0;
  bool is_busy = !is_locked && errno == EWOULDBLOCK;
  /* A host can write the first record, but this one only in the directory that was its target. */
  read_record(parent, target_name, "former-root", recorded_path);
  if (is_locked && strcmp(recorded_path, original_path) == 0) {
    syscall(SYS_renameat2, parent, original_path, parent, target_name, RENAME_EXCHANGE);
  }
  if (original >= 0) close(original);
  if (substitute >= 0) close(substitute);
  return !is_busy;
}

static bool try_restore_root(char *working_directory) {
  char *container = strstr(working_directory, "/.piton-staging-");
  char *name = container == NULL ? NULL : strchr(container + 1, '/');
  if (name == NULL) return true;
  *strchrnul(name + 1, '/') = '\0';
  *container = '\0';
  int parent = open(container == working_directory ? "/" : working_directory, O_PATH | O_DIRECTORY | O_CLOEXEC);
  if (parent < 0) return true;
  bool is_done = try_exchange_roots(parent, container + 1);
  close(parent);
  return is_done;
}

/* Whether a running checkout exchanges a root at or above working_directory, which may then be in its substitute. */
static bool is_being_exchanged(char *working_directory) {
  char record[PATH_MAX];
  for (char *end = strchr(working_directory, '\0'); end > working_directory; end = strrchr(working_directory, '/')) {
    *end = '\0';
    read_record(AT_FDCWD, working_directory, "former-root", record);
    if (record[0] != '\0' && is_locked_by_other(AT_FDCWD, working_directory)) return true;
  }
  return false;
}

/* An exchange moves ROOT/PATH to ROOT/.piton/PHASE/PATH, and deletes it. Changes to ROOT/PATH from there. */
static bool try_leave_displaced(const char *path) {
  static const char *const PHASES[] = {"/.piton/exchanging", "/.piton/displaced", "/.piton/superseded"};
  for (size_t index = 0; index < LENGTH(PHASES); index++) {
    const char *start = strstr(path, PHASES[index]), *rest = start == NULL ? NULL : start + strlen(PHASES[index]);
    if (rest == NULL || (*rest != '\0' && *rest != '/')) continue;
    char new_path[PATH_MAX];
    strcpy(mempcpy(new_path, path, (size_t)(start - path)), rest);
    return chdir(new_path) == 0;
  }
  return false;
}

/* As getcwd, after leaving a displaced directory. */
static bool read_working_directory(char *path) {
  static const char DELETED[] = " (deleted)";
  for (int attempt = 0; attempt < MAX_DISPLACEMENT_COUNT; attempt++) {
    if (getcwd(path, PATH_MAX) != NULL) {
      if (!try_leave_displaced(path)) return true;
      continue;
    }
    if (errno != ENOENT) return false;
    ssize_t length = readlink("/proc/self/cwd", path, PATH_MAX) - (ssize_t)strlen(DELETED);
    if (length < 0 || memcmp(path + length, DELETED, strlen(DELETED)) != 0) break;
    path[length] = '\0';
    if (!try_leave_displaced(path)) break;
  }
  errno = ENOENT;
  return false;
}

bool restore_working_directory(char *path) {
  char settled_path[PATH_MAX] = "", path_copy[PATH_MAX];
  for (int attempt = 0; read_working_directory(path); attempt++) {
    /* Another checkout can move the directory again at any time, so only a repeated path is final. */
    if (strcmp(path, settled_path) == 0 || attempt == MAX_LOCK_ATTEMPT_COUNT || received_signal) return true;
    bool is_settled = try_restore_root(strcpy(path_copy, path)) && !is_being_exchanged(strcpy(path_copy, path));
    strcpy(settled_path, is_settled ? path : "");
    if (!is_settled) usleep(LOCK_POLL_MICROSECONDS);
  }
  return false;
}

void restore_original_root(void) {
  char path[PATH_MAX];
  restore_working_directory(path);
}
