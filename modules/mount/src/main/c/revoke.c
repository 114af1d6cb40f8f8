/*
 * Ends the reads of a mount whose token is revoked. Mounts share their FUSE inodes and pages, and a
 * detached overlay stays usable from inside, so a fanotify mark on the overlay checks each open instead.
 *
 *   owners/WATCH     the host's record of the mount's token
 *   revoked/DEVICE   a symlink to jobs/WATCH, whose time is that of the revocation
 */
#define _GNU_SOURCE
#include "helper.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/openat2.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/fanotify.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>
#include <unistd.h>

/* The records of an earlier helper name its watches, whose numbers this one uses again. */
bool prepare_revocations(void) {
  discard_entry(AT_FDCWD, "owners");
  discard_entry(AT_FDCWD, "revoked");
  return mkdir("owners", 0755) == 0 && mkdir("revoked", 0700) == 0;
}

/* The job cannot change its directory in jobs/, so the device's number is kept there. */
bool create_owner_record(int storage, int job_directory, int watch, dev_t device, uid_t host_user) {
  char text[JOB_PATH_BYTES];
  snprintf(text, sizeof text, "%u:%u", major(device), minor(device));
  unlinkat(job_directory, "device", 0);
  if (symlinkat(text, job_directory, "device") != 0) return false;
  snprintf(text, sizeof text, "owners/%d", watch);
  int record = openat(storage, text, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  return record >= 0 && fchown(record, host_user, (gid_t)-1) == 0;
}

void remove_owner_record(int watch) {
  char path[JOB_PATH_BYTES];
  snprintf(path, sizeof path, "owners/%d", watch);
  unlink(path);
}

static int open_within(int directory, const char *path, int flags, uint64_t resolution) {
  struct open_how how = {.flags = (uint64_t)flags | O_CLOEXEC, .resolve = resolution};
  return (int)syscall(SYS_openat2, directory, path, &how, sizeof how);
}

/* Closes `directory`. It asks no other file system for attributes, since that could hang. */
static bool mark_if_on_device(int group, int directory, dev_t device) {
  struct statx status;
  bool is_marked = statx(directory, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) == 0 &&
                   makedev(status.stx_dev_major, status.stx_dev_minor) == device &&
                   fanotify_mark(group, FAN_MARK_ADD | FAN_MARK_FILESYSTEM, FAN_OPEN_PERM, directory, ".") == 0;
  close(directory);
  return is_marked;
}

/* mountinfo writes a space, a tab, a newline and a backslash as three octal digits. */
static void unescape_path(char *path) {
  char *output = path;
  for (const char *input = path; *input != '\0'; input++) {
    bool is_escape = input[0] == '\\' && strnlen(input, 4) == 4;
    *output++ = is_escape ? (char)((input[1] - '0') << 6 | (input[2] - '0') << 3 | (input[3] - '0')) : *input;
    if (is_escape) input += 3;
  }
  *output = '\0';
}

static bool mark_through_process(int group, int process, dev_t device) {
  if (mark_if_on_device(group, openat(process, "cwd", O_PATH | O_CLOEXEC), device)) return true;
  int file = openat(process, "mountinfo", O_RDONLY | O_CLOEXEC), root = openat(process, "root", O_PATH | O_CLOEXEC);
  FILE *mounts = file < 0 ? NULL : fdopen(file, "r");
  char *line = NULL;
  size_t capacity = 0;
  bool is_marked = false;
  while (!is_marked && mounts != NULL && getline(&line, &capacity, mounts) > 0) {
    unsigned device_major, device_minor;
    int offset = 0;
    if (sscanf(line, "%*d %*d %u:%u %*s %n", &device_major, &device_minor, &offset) != 2 || offset == 0 ||
        makedev(device_major, device_minor) != device) {
      continue;
    }
    char *path = line + offset;
    path[strcspn(path, " ")] = '\0';
    unescape_path(path);
    is_marked = mark_if_on_device(group, open_within(root, path, O_PATH | O_DIRECTORY, RESOLVE_IN_ROOT), device);
  }
  free(line);
  if (mounts != NULL) fclose(mounts);
  close(root);
  return is_marked;
}

/* A descriptor of the overlay would keep it alive, so the helper holds none, and looks for a process that sees it. */
static bool mark_overlay(int group, dev_t device) {
  DIR *processes = fdopendir(openat(proc_directory, ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  for (struct dirent *entry; processes != NULL && (entry = readdir(processes)) != NULL;) {
    if (entry->d_name[0] < '1' || entry->d_name[0] > '9') continue;
    int process = openat(proc_directory, entry->d_name, O_PATH | O_DIRECTORY | O_CLOEXEC);
    bool is_marked = mark_through_process(group, process, device);
    close(process);
    if (is_marked) return true;
  }
  return false;
}

void revoke_mount(int connection, const struct request *request, int group) {
  int watch = 0;
  if (request->data_size == sizeof watch) memcpy(&watch, request->data, sizeof watch);
  char job_path[JOB_PATH_BYTES], path[JOB_PATH_BYTES], device[32] = "", earlier_job[JOB_PATH_BYTES] = "";
  format_job_path(job_path, watch);
  unsigned device_major, device_minor;
  if (readlinkat(open_child(AT_FDCWD, job_path), "device", device, sizeof device - 1) <= 0 ||
      sscanf(device, "%u:%u", &device_major, &device_minor) != 2) {
    send_reply(connection, REPLY_SUCCESS, "");
    _exit(0);
  }
  snprintf(path, sizeof path, "revoked/%s", device);
  /* A repeated request keeps the time of the first. */
  if (readlink(path, earlier_job, sizeof earlier_job - 1) <= 0 || strcmp(earlier_job, job_path) != 0) unlink(path);
  bool is_revoked = (symlink(job_path, path) == 0 || errno == EEXIST) && mark_overlay(group, makedev(device_major, device_minor));
  if (is_revoked) remove_owner_record(watch);
  send_reply(connection, is_revoked ? REPLY_SUCCESS : REPLY_UNSUPPORTED, is_revoked ? "" : "the mount helper sees no process that has the mount");
  _exit(0);
}

/* Returns whether `file` is in the upper directory, and was not copied there from the repository. */
static bool is_created_by_job(int file, uint64_t inode, const char *job_path) {
  char link[32], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "self/fd/%d", file);
  if (readlinkat(proc_directory, link, path, sizeof path - 1) <= 0) return false;
  int job_directory = open_child(AT_FDCWD, job_path), upper = open_child(job_directory, "upper");
  bool is_created = false;
  /* The path begins with the unknown mount point, so each suffix is tried. */
  for (const char *slash = strchr(path, '/'); slash != NULL && !is_created; slash = strchr(slash + 1, '/')) {
    int real = open_within(upper, slash + 1, O_RDONLY | O_NONBLOCK | O_NOCTTY, RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS);
    struct stat status;
    is_created = real >= 0 && fstat(real, &status) == 0 && status.st_ino == inode &&
                 fgetxattr(real, "trusted.overlay.origin", NULL, 0) < 0 && errno == ENODATA;
    close(real);
  }
  close(upper);
  close(job_directory);
  return is_created;
}

/* The job keeps its edits from before the revocation, and the files that it creates. Only those have a birth time. */
static bool is_job_file(int file) {
  struct statx status;
  struct stat revocation;
  char path[JOB_PATH_BYTES], job_path[JOB_PATH_BYTES] = "";
  if (statx(file, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0) return false;
  snprintf(path, sizeof path, "revoked/%u:%u", status.stx_dev_major, status.stx_dev_minor);
  if (lstat(path, &revocation) != 0 || readlink(path, job_path, sizeof job_path - 1) <= 0) return false;
  bool is_earlier = status.stx_btime.tv_sec != revocation.st_mtim.tv_sec ? status.stx_btime.tv_sec < revocation.st_mtim.tv_sec
                                                                         : status.stx_btime.tv_nsec < revocation.st_mtim.tv_nsec;
  return ((status.stx_mask & STATX_BTIME) && is_earlier) || is_created_by_job(file, status.stx_ino, job_path);
}

void answer_opens(int group) {
  /* An event whose file cannot be opened is denied, and fails the read. */
  for (struct fanotify_event_metadata event;;) {
    if (read(group, &event, sizeof event) != sizeof event || event.fd < 0) continue;
    struct fanotify_response response = {event.fd, is_job_file(event.fd) ? FAN_ALLOW : FAN_DENY};
    if (write(group, &response, sizeof response) < 0 && errno != ENOENT) _exit(1);
    close(event.fd);
  }
}
