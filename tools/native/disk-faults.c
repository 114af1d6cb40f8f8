/*
 * A library that the simulator and the system tests preload into nodes. It affects only files under
 * the directory PITON_SIM_DISK. The file PITON_SIM_DISK_MODE holds a `struct Mode`; see
 * FaultyDisk.java. With RECORD, each event appends a line to PITON_SIM_DISK_JOURNAL:
 *
 *   EVENT INODE OFFSET LENGTH PREVIOUS_SIZE PATH
 *
 * EVENT is `write`, `sync`, `fail` or `hang`, for a read. Access through mmap is not intercepted.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum Flag { HANG_READS = 1, HANG_WRITES = 2, HANG_SYNCS = 4, FAIL_SYNCS = 8, RECORD = 16 };
enum { POLL_MICROSECONDS = 10000, AT_FILE_POSITION = -1 };

struct Mode {
  volatile unsigned char flags;
  /* FAIL_SYNCS affects the files whose path contains it. */
  char path_part[255];
};

static const struct Mode *mode;
static const char *data_directory;
static const char *journal_path;

/* The state of a file before a call. `is_recorded` is false for any other descriptor. */
struct Access {
  bool is_recorded;
  struct stat status;
  char path[PATH_MAX];
};

__attribute__((constructor)) static void map_mode_file(void) {
  const char *mode_path = getenv("PITON_SIM_DISK_MODE");
  data_directory = getenv("PITON_SIM_DISK");
  journal_path = getenv("PITON_SIM_DISK_JOURNAL");
  if (mode_path == NULL || data_directory == NULL || journal_path == NULL) return;
  int descriptor = open(mode_path, O_RDONLY | O_CLOEXEC);
  void *mapping = mmap(NULL, sizeof *mode, PROT_READ, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) abort();
  close(descriptor);
  mode = mapping;
}

static void record_event(const char *event, const struct Access *access, off_t offset, ssize_t length) {
  char line[PATH_MAX + 128];
  int line_length = snprintf(line, sizeof line, "%s %ju %jd %zd %jd %s\n", event, (uintmax_t)access->status.st_ino,
                             (intmax_t)offset, length, (intmax_t)access->status.st_size, access->path);
  int journal = open(journal_path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  if (syscall(SYS_write, journal, line, line_length) != line_length) abort();
  close(journal);
}

/* Blocks while `hang_flag` is set, if `descriptor` is on the disk. */
static void begin_access(int descriptor, enum Flag hang_flag, struct Access *access) {
  access->is_recorded = false;
  if (mode == NULL || mode->flags == 0) return;
  char link[32];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  ssize_t length = readlink(link, access->path, sizeof access->path - 1);
  size_t prefix_length = strlen(data_directory);
  if (length <= (ssize_t)prefix_length || strncmp(access->path, data_directory, prefix_length) != 0 ||
      access->path[prefix_length] != '/') {
    return;
  }
  access->path[length] = '\0';
  bool is_file = fstat(descriptor, &access->status) == 0 && S_ISREG(access->status.st_mode);
  if (is_file && (mode->flags & RECORD) && (mode->flags & hang_flag) == HANG_READS) record_event("hang", access, 0, 0);
  while (mode->flags & hang_flag) usleep(POLL_MICROSECONDS);
  access->is_recorded = is_file && (mode->flags & RECORD);
}

static ssize_t finish_write(int descriptor, const struct Access *access, off_t offset, ssize_t length) {
  if (access->is_recorded && length > 0) {
    record_event("write", access, offset == AT_FILE_POSITION ? lseek(descriptor, 0, SEEK_CUR) - length : offset, length);
    if ((fcntl(descriptor, F_GETFL) & O_DSYNC) && fdatasync(descriptor) < 0) return -1;
  }
  return length;
}

static int sync_file(int descriptor, long system_call) {
  struct Access access;
  begin_access(descriptor, HANG_SYNCS, &access);
  if (access.is_recorded && (mode->flags & FAIL_SYNCS) && strstr(access.path, mode->path_part) != NULL) {
    record_event("fail", &access, 0, 0);
    errno = EIO;
    return -1;
  }
  int result = (int)syscall(system_call, descriptor);
  if (access.is_recorded && result == 0) record_event("sync", &access, 0, 0);
  return result;
}

int fsync(int descriptor) { return sync_file(descriptor, SYS_fsync); }

int fdatasync(int descriptor) { return sync_file(descriptor, SYS_fdatasync); }

ssize_t read(int descriptor, void *buffer, size_t length) {
  struct Access access;
  begin_access(descriptor, HANG_READS, &access);
  return syscall(SYS_read, descriptor, buffer, length);
}

ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) {
  struct Access access;
  begin_access(descriptor, HANG_READS, &access);
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  return pread(descriptor, buffer, length, offset);
}

ssize_t write(int descriptor, const void *buffer, size_t length) {
  struct Access access;
  begin_access(descriptor, HANG_WRITES, &access);
  return finish_write(descriptor, &access, AT_FILE_POSITION, syscall(SYS_write, descriptor, buffer, length));
}

ssize_t writev(int descriptor, const struct iovec *buffers, int count) {
  struct Access access;
  begin_access(descriptor, HANG_WRITES, &access);
  return finish_write(descriptor, &access, AT_FILE_POSITION, syscall(SYS_writev, descriptor, buffers, count));
}

ssize_t pwrite(int descriptor, const void *buffer, size_t length, off_t offset) {
  struct Access access;
  begin_access(descriptor, HANG_WRITES, &access);
  return finish_write(descriptor, &access, offset, syscall(SYS_pwrite64, descriptor, buffer, length, offset));
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
  return pwrite(descriptor, buffer, length, offset);
}
