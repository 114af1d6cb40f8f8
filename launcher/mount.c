/*
 * A job's part of mount and unmount. The host passes this process's connection to its helper, which
 * learns the process from the kernel and takes the directory's descriptor from it.
 */
#define _GNU_SOURCE
#include "protocol.h"

#include <fcntl.h>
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
