/*
 * A sync of the first .piton/state would delay every mount, so a power failure can empty that file.
 * A symlink beside the job's record therefore has a copy: the file's identity, and its bytes in hex.
 * No command changes a state in place, so the copy applies for as long as the identity does.
 */
#define _GNU_SOURCE
#include "helper.h"

#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { IDENTITY_BYTES = 64, MAX_STATE_BYTES = (PATH_MAX - IDENTITY_BYTES) / 2 };

static const char COPY_NAME[] = "initial-state";

/* Returns the length of the text, or 0 if `name` is no regular file with a birth time. */
static size_t format_identity(int directory, const char *name, char *text) {
  struct statx status;
  if (statx(directory, name, AT_SYMLINK_NOFOLLOW, STATX_TYPE | STATX_INO | STATX_BTIME, &status) != 0 ||
      !S_ISREG(status.stx_mode) || !(status.stx_mask & STATX_BTIME)) {
    return 0;
  }
  return (size_t)snprintf(text, IDENTITY_BYTES, "%llu-%lld.%u ", (unsigned long long)status.stx_ino,
                          (long long)status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

void record_initial_state(int job_directory, int metadata, const char *bytes, size_t size) {
  char text[PATH_MAX];
  size_t length = format_identity(metadata, "state", text);
  if (length == 0 || size > MAX_STATE_BYTES) return;
  for (size_t index = 0; index < size; index++) length += (size_t)sprintf(text + length, "%02x", (unsigned char)bytes[index]);
  if (symlinkat(text, job_directory, COPY_NAME) != 0) perror("the mount helper cannot copy .piton/state");
}

int restore_initial_state(int job_directory, int metadata) {
  char text[PATH_MAX] = "", identity[IDENTITY_BYTES];
  unsigned char bytes[PATH_MAX / 2];
  size_t length = format_identity(metadata, "state", identity), size = 0;
  if (length == 0 || readlinkat(job_directory, COPY_NAME, text, sizeof text - 1) <= 0 || strncmp(text, identity, length) != 0) return 0;
  while (sscanf(text + length + 2 * size, "%2hhx", &bytes[size]) == 1) size++;
  int file = openat(metadata, "state", O_WRONLY | O_NOFOLLOW | O_CLOEXEC);
  int result = file >= 0 && write(file, bytes, size) == (ssize_t)size ? 0 : -1;
  if (file >= 0) close(file);
  return result;
}
