/*
 * piton-job all|tenth|chain SAMPLE DIRECTORY PATH_COUNT PATH... COMMAND [ARGUMENT...]
 *
 * A large job of the simulator. It runs COMMAND, which makes the PATHs appear in DIRECTORY, lists
 * every directory under them, and reads files, one at a time:
 *
 *   all    every file, depth first
 *   tenth  the files whose path hashes to SAMPLE modulo 10, depth first
 *   chain  the same files, but the content of each one selects the next among those listed so far
 *
 * It then prints a JSON object with the digest that ContentDigest.java defines, and the times on
 * CLOCK_MONOTONIC. It is C because a JVM would take longer to start than most jobs take.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <spawn.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "digest.h"

/* The first two are those of bin/piton. */
enum { EXIT_NOT_FOUND = 1, EXIT_UNAVAILABLE = 4, EXIT_UNDEFINED = 99 };
enum { SAMPLE_COUNT = 10 };

struct entry {
  char *path;
  unsigned char type;
};

static struct entry *pending;
static size_t pending_count, pending_capacity;
/* -1 selects every file. */
static int sample;
static uint64_t digest, file_count, size_bytes, last_content_hash;
static _Alignas(struct dirent64) char buffer[1 << 17];

static void check_call(bool succeeded, const char *operation, const char *path) {
  if (succeeded) return;
  int exit_code = errno == EIO ? EXIT_UNAVAILABLE : EXIT_UNDEFINED;
  dprintf(STDERR_FILENO, "piton-job: cannot %s %s: %m\n", operation, path);
  _exit(exit_code);
}

/* Takes ownership of `path`. A file outside the sample counts by its name alone. */
static void add_entry(char *path, unsigned char type) {
  if (type != DT_DIR) {
    file_count++;
    uint64_t name_hash = mix_bits(hash_path(path));
    if (sample >= 0 && name_hash % SAMPLE_COUNT != (uint64_t)sample) {
      digest += name_hash;
      free(path);
      return;
    }
  }
  if (pending_count == pending_capacity) {
    pending_capacity = 2 * pending_capacity + 1024;
    pending = realloc(pending, pending_capacity * sizeof *pending);
    check_call(pending != NULL, "allocate an entry for", path);
  }
  pending[pending_count++] = (struct entry){path, type};
}

static char *join_path(const char *directory, const char *name) {
  char *path = malloc(strlen(directory) + strlen(name) + 2);
  check_call(path != NULL, "allocate the path of", name);
  strcpy(*directory == 0 ? path : stpcpy(stpcpy(path, directory), "/"), name);
  return path;
}

static unsigned char read_type(const char *path, bool may_be_absent) {
  struct stat status;
  bool exists = lstat(*path == 0 ? "." : path, &status) == 0;
  if (!exists && may_be_absent && (errno == ENOENT || errno == ENOTDIR)) {
    dprintf(STDERR_FILENO, "piton-job: path=%s is absent\n", path);
    _exit(EXIT_NOT_FOUND);
  }
  check_call(exists, "stat", path);
  return IFTODT(status.st_mode);
}

static void list_directory(const char *path) {
  int descriptor = open(*path == 0 ? "." : path, O_RDONLY | O_DIRECTORY);
  check_call(descriptor >= 0, "open", path);
  for (ssize_t length; (length = getdents64(descriptor, buffer, sizeof buffer)) != 0;) {
    check_call(length > 0, "list", path);
    for (struct dirent64 *child = (void *)buffer; (char *)child < buffer + length;
         child = (void *)((char *)child + child->d_reclen)) {
      const char *name = child->d_name;
      if (strcmp(name, ".") == 0 || strcmp(name, "..") == 0) continue;
      if (*path == 0 && (strcmp(name, ".piton") == 0 || strcmp(name, ".git") == 0)) continue;
      char *child_path = join_path(path, name);
      add_entry(child_path, child->d_type == DT_UNKNOWN ? read_type(child_path, false) : child->d_type);
    }
  }
  close(descriptor);
}

static void read_file(const char *path, unsigned char type) {
  struct blob blob;
  check_call(read_blob(AT_FDCWD, path, type == DT_LNK, &blob), "read", path);
  last_content_hash = blob.content_hash;
  size_bytes += blob.size_bytes;
  digest += hash_file(path, &blob);
}

static void run_command(char **command) {
  pid_t child;
  int status;
  errno = posix_spawnp(&child, command[0], NULL, NULL, command, environ);
  check_call(errno == 0 && waitpid(child, &status, 0) == child, "run", command[0]);
  if (status != 0) _exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
}

static int64_t read_nanos(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * INT64_C(1000000000) + time.tv_nsec;
}

int main(int argument_count, char **arguments) {
  enum { FIRST_PATH_INDEX = 5 };
  int path_count = argument_count > FIRST_PATH_INDEX ? atoi(arguments[4]) : 0;
  if (path_count < 1 || path_count >= argument_count - FIRST_PATH_INDEX) {
    fputs("usage: piton-job all|tenth|chain SAMPLE DIRECTORY PATH_COUNT PATH... COMMAND [ARGUMENT...]\n", stderr);
    return EXIT_UNDEFINED;
  }
  bool is_chain = strcmp(arguments[1], "chain") == 0;
  sample = strcmp(arguments[1], "all") == 0 ? -1 : atoi(arguments[2]);
  char **paths = arguments + FIRST_PATH_INDEX;

  run_command(paths + path_count);
  int64_t ready_nanos = read_nanos();
  check_call(chdir(arguments[3]) == 0, "enter", arguments[3]);
  for (int index = path_count - 1; index >= 0; index--) {
    add_entry(join_path("", paths[index]), read_type(paths[index], true));
  }
  while (pending_count > 0) {
    size_t index = is_chain ? mix_bits(last_content_hash + file_count) % pending_count : pending_count - 1;
    struct entry entry = pending[index];
    pending[index] = pending[--pending_count];
    if (entry.type == DT_DIR) {
      list_directory(entry.path);
    } else {
      read_file(entry.path, entry.type);
    }
    free(entry.path);
  }
  printf("\n{\"digest\":%" PRId64 ",\"file_count\":%" PRIu64 ",\"size_bytes\":%" PRIu64 ",\"ready_nanos\":%" PRId64
         ",\"end_nanos\":%" PRId64 "}\n",
         (int64_t)digest, file_count, size_bytes, ready_nanos, read_nanos());
  return 0;
}
