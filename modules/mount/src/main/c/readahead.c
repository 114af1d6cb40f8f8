/*
 * Reads the paths that a job has named into the kernel's caches, beside that job. The host cannot:
 * a process that is killed while it waits for its own reply never exits.
 */
#define _GNU_SOURCE
#include "helper.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MAX_DEPTH = 64 };

/* Starts the reads of a file's first pages without waiting for them. It closes `descriptor`. */
static void read_tree(int descriptor, bool may_be_directory, int depth) {
  if (descriptor < 0) return;
  DIR *listing = may_be_directory && depth < MAX_DEPTH ? fdopendir(descriptor) : NULL;
  if (listing == NULL) {
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_WILLNEED);
    close(descriptor);
    return;
  }
  for (struct dirent *entry; (entry = readdir(listing)) != NULL;) {
    bool is_directory = entry->d_type == DT_DIR && strcmp(entry->d_name, ".") != 0 && strcmp(entry->d_name, "..") != 0;
    if (is_directory || entry->d_type == DT_REG) {
      read_tree(openat(descriptor, entry->d_name, O_RDONLY | O_NOFOLLOW), is_directory, depth + 1);
    }
  }
  closedir(listing);
}

void read_paths(int root, const char *paths, size_t size) {
  struct open_how how = {.flags = O_RDONLY | O_NONBLOCK, .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  for (const char *path = paths, *end; (end = memchr(path, '\0', size - (size_t)(path - paths))) != NULL; path = end + 1) {
    read_tree((int)syscall(SYS_openat2, root, path == end ? "." : path, &how, sizeof how), true, 0);
  }
}
