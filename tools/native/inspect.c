/*
 * piton-inspect idle|normal
 *
 * Hashes and deletes what the simulator's jobs wrote. Each line of input is a request:
 *
 *   tree PATH    the digest of a checkout, without its .piton
 *   file PATH    the content hash of one file
 *   delete PATH  deletes a directory as far as possible
 *
 * Each line of output is this process's CPU time in nanoseconds, and then either the digest, the
 * file count and the size in bytes, or "error" and a message. With "idle" it runs only while no
 * other process wants the core.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <limits.h>
#include <sched.h>
#include <stdlib.h>
#include <time.h>

#include "digest.h"

static uint64_t digest, file_count, size_bytes;
/* The path of the current entry within its checkout. */
static char path[4 * PATH_MAX];

/*
 * SCHED_IDLE applies among the processes of one scheduling group. Where Linux makes a group of each
 * session, this process needs one of its own with the lowest weight. See sched(7).
 */
static void lower_priority(void) {
  int descriptor = setsid() < 0 ? -1 : open("/proc/self/autogroup", O_WRONLY);
  if (descriptor >= 0) {
    /* Without CAP_SYS_ADMIN, the machine allows one such write in 100 ms. */
    while (write(descriptor, "19", 2) < 0 && errno == EAGAIN) usleep(100000);
    close(descriptor);
  }
  if (sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0}) != 0) perror("piton-inspect: cannot set SCHED_IDLE");
}

static DIR *open_directory(int parent, const char *name) {
  int descriptor = openat(parent, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  return descriptor < 0 ? NULL : fdopendir(descriptor);
}

/* Returns the next entry with a known type, or NULL and sets errno, which is 0 at the end. */
static struct dirent *read_entry(DIR *directory) {
  struct dirent *entry;
  do {
    errno = 0;
    entry = readdir(directory);
  } while (entry != NULL && (strcmp(entry->d_name, ".") == 0 || strcmp(entry->d_name, "..") == 0));
  if (entry != NULL && entry->d_type == DT_UNKNOWN) {
    struct stat status;
    if (fstatat(dirfd(directory), entry->d_name, &status, AT_SYMLINK_NOFOLLOW) != 0) return NULL;
    entry->d_type = IFTODT(status.st_mode);
  }
  return entry;
}

/* The first `prefix_length` bytes of `path` precede each name. Returns 0 or an error number. */
static int digest_directory(int parent, const char *name, size_t prefix_length) {
  if (prefix_length + NAME_MAX + 2 > sizeof path) return ENAMETOOLONG;
  DIR *directory = open_directory(parent, name);
  if (directory == NULL) return errno;
  int error = 0;
  while (error == 0) {
    struct dirent *entry = read_entry(directory);
    if (entry == NULL) {
      error = errno;
      break;
    }
    size_t length = stpcpy(path + prefix_length, entry->d_name) - path;
    struct blob blob;
    if (entry->d_type == DT_DIR) {
      if (strcmp(path, ".piton") == 0) continue;
      path[length] = '/';
      error = digest_directory(dirfd(directory), entry->d_name, length + 1);
    } else if (read_blob(dirfd(directory), entry->d_name, entry->d_type == DT_LNK, &blob)) {
      digest += hash_file(path, &blob);
      file_count++;
      size_bytes += blob.size_bytes;
    } else {
      error = errno;
    }
  }
  closedir(directory);
  return error;
}

static int digest_file(const char *name) {
  struct blob blob;
  if (!read_blob(AT_FDCWD, name, false, &blob)) return errno;
  digest = blob.content_hash, file_count = 1, size_bytes = blob.size_bytes;
  return 0;
}

static void delete_directory(int parent, const char *name) {
  DIR *directory = open_directory(parent, name);
  if (directory != NULL) {
    for (struct dirent *entry; (entry = read_entry(directory)) != NULL;) {
      if (entry->d_type == DT_DIR) {
        delete_directory(dirfd(directory), entry->d_name);
      } else {
        unlinkat(dirfd(directory), entry->d_name, 0);
      }
    }
    closedir(directory);
  }
  unlinkat(parent, name, AT_REMOVEDIR);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 2) {
    fputs("usage: piton-inspect idle|normal\n", stderr);
    return 2;
  }
  if (strcmp(arguments[1], "idle") == 0) lower_priority();
  for (char request[8], name[256]; scanf("%7s %255s", request, name) == 2;) {
    digest = file_count = size_bytes = 0;
    int error = EINVAL;
    if (strcmp(request, "tree") == 0) {
      error = digest_directory(AT_FDCWD, name, 0);
    } else if (strcmp(request, "file") == 0) {
      error = digest_file(name);
    } else if (strcmp(request, "delete") == 0) {
      delete_directory(AT_FDCWD, name);
      error = 0;
    }
    struct timespec time;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
    printf("%" PRId64 " ", time.tv_sec * INT64_C(1000000000) + time.tv_nsec);
    if (error == 0) {
      printf("%" PRId64 " %" PRIu64 " %" PRIu64 "\n", (int64_t)digest, file_count, size_bytes);
    } else {
      printf("error %s\n", strerror(error));
    }
    fflush(stdout);
  }
  return 0;
}
