/*
 * A job's part of mount and unmount. The host passes this process's connection to its helper, which
 * learns the process from the kernel and takes the directory's descriptor from it.
 */
#define _GNU_SOURCE
#include "protocol.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* As in the helper's overlay.c, which takes only a descriptor that has O_APPEND. */
enum { OFFERED_DESCRIPTOR = 200 };

bool is_mount_command(const char *name) {
  return name != NULL && (strcmp(name, "mount") == 0 || strcmp(name, "unmount") == 0);
}

void offer_directory(int directory) {
  close(OFFERED_DESCRIPTOR);
  int offer = openat(directory, ".", O_RDONLY | O_DIRECTORY | O_APPEND | O_CLOEXEC);
  if (offer >= 0 && dup3(offer, OFFERED_DESCRIPTOR, O_CLOEXEC) >= 0) close(offer);
}

/* Returns the fifth field of a line of mountinfo, with its octal escapes decoded in place. */
static char *parse_mount_point(char *line) {
  for (int index = 0; index < 4 && line != NULL; index++) strsep(&line, " ");
  char *path = line == NULL ? NULL : strsep(&line, " "), *output = path;
  for (const char *input = path; input != NULL && *input != '\0'; output++) {
    bool is_escape = *input == '\\' && strnlen(input, 4) == 4;
    *output = is_escape ? (char)((input[1] & 7) << 6 | (input[2] & 7) << 3 | (input[3] & 7)) : *input;
    input += is_escape ? 4 : 1;
  }
  if (output != NULL) *output = '\0';
  return path;
}

int list_mount_points(int directory, struct buffer *reply) {
  char link_path[32], root[PATH_MAX], *line = NULL;
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", directory);
  ssize_t root_length = readlink(link_path, root, sizeof root);
  FILE *table = root_length < 0 ? NULL : fopen("/proc/self/mountinfo", "re");
  if (table == NULL) return errno == ENOENT ? 0 : -errno;
  for (size_t capacity = 0; getline(&line, &capacity, table) > 0;) {
    const char *path = parse_mount_point(line);
    if (path != NULL && strncmp(path, root, (size_t)root_length) == 0 && path[root_length] == '/') {
      append_bytes(reply, path + root_length + 1, strlen(path + root_length));
    }
  }
  int result = ferror(table) ? -EIO : 0;
  free(line);
  fclose(table);
  return result;
}
