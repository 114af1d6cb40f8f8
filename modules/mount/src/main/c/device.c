/* The FUSE connection. While the helper holds its descriptor, a request waits for the next host. */
#define _GNU_SOURCE
#include "helper.h"

#include <errno.h>
#include <linux/fuse.h>
#include <stdio.h>
#include <sys/mount.h>
#include <unistd.h>

/* FUSE_NOTIFY_RESEND of Linux 6.9, which older headers lack. */
enum { NOTIFY_RESEND = 7, REQUEST_BUFFER_BYTES = 64 << 10 };

/* Returns a detached mount, which no path reaches, or -1. */
int create_shared_mount(int device) {
  char number[16];
  snprintf(number, sizeof number, "%d", device);
  const char *options[][2] = {{"source", "piton"}, {"fd", number},   {"rootmode", "40000"},         {"user_id", "0"},
                              {"group_id", "0"},   {"ro", NULL},     {"default_permissions", NULL}, {"allow_other", NULL}};
  int context = fsopen("fuse", FSOPEN_CLOEXEC);
  if (context < 0) return -1;
  for (size_t index = 0; index < sizeof options / sizeof *options; index++) {
    const char *value = options[index][1];
    if (fsconfig(context, value == NULL ? FSCONFIG_SET_FLAG : FSCONFIG_SET_STRING, options[index][0], value, 0) != 0) return -1;
  }
  if (fsconfig(context, FSCONFIG_CMD_CREATE, NULL, NULL, 0) != 0) return -1;
  int mount = fsmount(context, FSMOUNT_CLOEXEC, MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOATIME);
  close(context);
  return mount;
}

static bool write_header(int device, int32_t error, uint64_t unique) {
  struct fuse_out_header header = {.len = sizeof header, .error = error, .unique = unique};
  return write(device, &header, sizeof header) >= 0;
}

/* Queues the requests that were read and not answered again. Until then, not even SIGKILL ends their callers. */
void resend_requests(int device) { write_header(device, NOTIFY_RESEND, 0); }

/* Takes the place of an absent host. */
void fail_requests(int device) {
  static union {
    struct fuse_in_header header;
    char bytes[REQUEST_BUFFER_BYTES];
  } request;
  resend_requests(device);
  while (true) {
    if (read(device, &request, sizeof request) < 0) {
      if (errno == EINTR || errno == ENOENT) continue;
      _exit(1);
    }
    uint32_t opcode = request.header.opcode;
    /* These have no reply, and INIT stays for the next host. */
    if (opcode == FUSE_FORGET || opcode == FUSE_BATCH_FORGET || opcode == FUSE_INTERRUPT || opcode == FUSE_INIT) continue;
    write_header(device, -EIO, request.header.unique);
  }
}
