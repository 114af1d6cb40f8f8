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
#include <sys/stat.h>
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

static void append_if_below(const char *path, const char *root, size_t root_length, struct buffer *reply) {
  if (path != NULL && strncmp(path, root, root_length) == 0 && path[root_length] == '/') {
    append_bytes(reply, path + root_length + 1, strlen(path + root_length));
  }
}

/* As in linux/mount.h and linux/stat.h of Linux 6.8, which the C library's headers may predate. */
enum { CALL_STATMOUNT = 457, CALL_LISTMOUNT = 458, MASK_UNIQUE_MOUNT_ID = 0x4000, MASK_MOUNT_POINT = 0x10, MOUNT_ID_OFFSET = 144 };

struct mount_request {
  uint32_t size, reserved;
  uint64_t mount_id, parameter;
};

struct mount_status {
  char other_fields[108];
  uint32_t path_offset;
  char later_fields[400], strings[2 * PATH_MAX];
};

static const char *read_mount_point(uint64_t mount_id, struct mount_status *status) {
  struct mount_request request = {sizeof request, 0, mount_id, MASK_MOUNT_POINT};
  return syscall(CALL_STATMOUNT, &request, status, sizeof *status, 0) == 0 ? status->strings + status->path_offset : NULL;
}

/* For a mount's root, in a container without /proc. A seccomp filter may deny these calls, and then nothing is listed. */
static void list_child_mounts(int directory, struct buffer *reply) {
  struct statx status;
  struct mount_status root_status, child_status;
  struct mount_request request = {.size = sizeof request};
  if (statx(directory, "", AT_EMPTY_PATH, MASK_UNIQUE_MOUNT_ID, &status) != 0 || !(status.stx_mask & MASK_UNIQUE_MOUNT_ID)) return;
  memcpy(&request.mount_id, (char *)&status + MOUNT_ID_OFFSET, sizeof request.mount_id);
  const char *root = read_mount_point(request.mount_id, &root_status);
  for (uint64_t child_id; root != NULL && syscall(CALL_LISTMOUNT, &request, &child_id, 1, 0) == 1; request.parameter = child_id) {
    append_if_below(read_mount_point(child_id, &child_status), root, strlen(root), reply);
  }
}

int list_mount_points(int directory, struct buffer *reply) {
  char link_path[32], root[PATH_MAX], *line = NULL;
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", directory);
  ssize_t root_length = readlink(link_path, root, sizeof root);
  FILE *table = root_length < 0 ? NULL : fopen("/proc/self/mountinfo", "re");
  if (table == NULL && errno != ENOENT) return -errno;
  if (table == NULL) {
    list_child_mounts(directory, reply);
    return 0;
  }
  for (size_t capacity = 0; getline(&line, &capacity, table) > 0;) {
    append_if_below(parse_mount_point(line), root, (size_t)root_length, reply);
  }
  int result = ferror(table) ? -EIO : 0;
  free(line);
  fclose(table);
  return result;
}
