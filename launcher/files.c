/*
 * The file operations of the protocol. A name is one checked component, no symlink is followed, and
 * only a file that was just created is written, so nothing outside the directory can change.
 * Thread-safe.
 */
#define _GNU_SOURCE
#include "protocol.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <string.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

enum {
  DIRECTORY_FLAGS = O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC,
  ATTRIBUTE_MOUNT_ROOT = 0x2000,
  DIRECTORY_BUFFER_BYTES = 16 << 10,
};

struct directory_entry {
  uint64_t inode, offset;
  uint16_t size;
  uint8_t type;
  char name[];
};

bool sends_birth_times;

static int check_result(long result) { return result < 0 ? -errno : (int)result; }

static int64_t convert_time(struct statx_timestamp time) {
  return (int64_t)((uint64_t)time.tv_sec * 1000000000u + time.tv_nsec);
}

/* On tmpfs, a write through a memory mapping sets no time, but the mapping has set the access time. */
static bool may_be_mapped(int directory, const struct statx *status) {
  static _Thread_local struct { uint32_t device_minor; bool is_tmpfs, lacks_access_times; } last;
  /* Only a file system without a block device has the major number 0, and none has the minor number 0. */
  if (!S_ISREG(status->stx_mode) || status->stx_dev_major != 0) return false;
  if (last.device_minor != status->stx_dev_minor) {
    struct statfs file_system = {0};
    last.device_minor = status->stx_dev_minor;
    last.is_tmpfs = fstatfs(directory, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
    last.lacks_access_times = file_system.f_flags & ST_NOATIME;
  }
  return last.is_tmpfs && (last.lacks_access_times || convert_time(status->stx_atime) > convert_time(status->stx_mtime));
}

int read_status(int directory, const char *name, struct file_status *result) {
  struct statx status;
  if (statx(directory, name, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status) != 0) return -errno;
  int flags = (status.stx_attributes & ATTRIBUTE_MOUNT_ROOT ? STATUS_MOUNT_ROOT : 0) |
              (sends_birth_times && status.stx_mask & STATX_BTIME ? STATUS_BIRTH_TIME : 0) |
              (may_be_mapped(directory, &status) ? STATUS_MAY_BE_MAPPED : 0);
  *result = (struct file_status){
      status.stx_mode, (uint16_t)flags, status.stx_uid, status.stx_gid,
      status.stx_dev_major, status.stx_dev_minor, status.stx_ino, status.stx_size,
      convert_time(status.stx_mtime), convert_time(status.stx_ctime), convert_time(status.stx_btime),
  };
  return 0;
}

static int append_status(int directory, const char *name, struct buffer *reply) {
  struct file_status status;
  int result = read_status(directory, name, &status);
  if (result == 0) append_bytes(reply, &status, sizeof status - (status.flags & STATUS_BIRTH_TIME ? 0 : sizeof status.created_nanos));
  return result;
}

/* Appends each name and its NUL. With has_statuses, each is preceded by its status. */
int list_directory(int directory, bool has_statuses, struct buffer *reply) {
  _Alignas(struct directory_entry) char entries[DIRECTORY_BUFFER_BYTES];
  for (long size; (size = syscall(SYS_getdents64, directory, entries, sizeof entries)) != 0;) {
    /* ENOENT means that the directory was removed. */
    if (size < 0) return errno == ENOENT ? 0 : -errno;
    for (long offset = 0; offset < size;) {
      struct directory_entry *entry = (struct directory_entry *)(entries + offset);
      offset += entry->size;
      if (!is_legal_name(entry->name)) continue;
      int result = has_statuses ? append_status(directory, entry->name, reply) : 0;
      if (result == 0) append_bytes(reply, entry->name, strlen(entry->name) + 1);
      if (result < 0 && result != -ENOENT) return result;
    }
  }
  return 0;
}

/* Never enters a mount. Without removes_files, it removes only the directories that hold no file. */
int remove_tree(int directory, const char *name, bool removes_files) {
  if (unlinkat(directory, name, removes_files ? 0 : AT_REMOVEDIR) == 0) return 0;
  if (errno != (removes_files ? EISDIR : ENOTEMPTY)) return errno == ENOENT && removes_files ? 0 : -errno;
  struct file_status status;
  int result = read_status(directory, name, &status);
  if (result < 0 || status.flags & STATUS_MOUNT_ROOT) return result < 0 ? result : -EBUSY;
  bool lacks_access = removes_files && S_ISDIR(status.mode) && (status.mode & S_IRWXU) != S_IRWXU;
  mode_t mode = (status.mode & 07777) | S_IRWXU;
  /* The C library needs /proc for this, so a directory that can be opened also gets fchmod. */
  if (lacks_access) fchmodat(directory, name, mode, AT_SYMLINK_NOFOLLOW);
  int child = openat(directory, name, DIRECTORY_FLAGS);
  if (child < 0) return -errno;
  if (lacks_access) fchmod(child, mode);
  struct buffer names = {0};
  result = list_directory(child, false, &names);
  for (size_t offset = 0; offset < names.size; offset += strlen(names.bytes + offset) + 1) {
    int child_result = remove_tree(child, names.bytes + offset, removes_files);
    if (result == 0) result = child_result;
  }
  free_buffer(&names);
  close(child);
  return result < 0 ? result : check_result(unlinkat(directory, name, AT_REMOVEDIR));
}

static int write_bytes(int file, const char *bytes, size_t size) {
  for (size_t offset = 0; offset < size;) {
    ssize_t count = write(file, bytes + offset, size - offset);
    if (count < 0 && errno != EINTR) return -errno;
    if (count > 0) offset += (size_t)count;
  }
  return 0;
}

static int read_bytes(int file, int32_t max_size, struct buffer *reply) {
  if (max_size < 0 || max_size > MAX_DATA_BYTES) return -EINVAL;
  int count = check_result(read(file, reserve_bytes(reply, (size_t)max_size), (size_t)max_size));
  if (count > 0) reply->size += (size_t)count;
  return count;
}

static int create_file(int directory, const char *name, bool is_executable) {
  return check_result(openat(directory, name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, is_executable ? 0777 : 0666));
}

/* A device or a pipe leads outside the directory, so it is not read. */
static int open_file(int directory, const char *name) {
  int flags = O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_CLOEXEC;
  /* An access would count for may_be_mapped. Only the owner may avoid it. */
  int file = openat(directory, name, flags | O_NOATIME);
  if (file < 0 && errno == EPERM) file = openat(directory, name, flags);
  if (file < 0) return -errno;
  struct stat status;
  if (fstat(file, &status) == 0 && S_ISREG(status.st_mode)) return file;
  close(file);
  return -EINVAL;
}

static int write_file(int directory, const char *name, const struct operation *operation, struct buffer *reply) {
  int file = create_file(directory, name, operation->header.value != 0);
  if (file < 0) return file;
  int result = write_bytes(file, operation->data, operation->header.data_size);
  if (result == 0) result = append_status(file, "", reply);
  /* Network file systems defer write errors until here. */
  return close(file) != 0 && result == 0 ? -errno : result;
}

static int read_file(int directory, const char *name, int32_t max_size, struct buffer *reply) {
  int file = open_file(directory, name);
  if (file < 0) return file;
  int result = read_bytes(file, max_size, reply);
  close(file);
  return result;
}

static int read_symlink(int directory, const char *name, struct buffer *reply) {
  int count = check_result(readlinkat(directory, name, reserve_bytes(reply, PATH_MAX), PATH_MAX));
  if (count > 0) reply->size += (size_t)count;
  return count;
}

/* Appends the flags, the project and each extended attribute; what is unsupported is absent. */
static int read_attributes(int directory, struct buffer *reply) {
  long flags = 0;
  struct fsxattr project = {0};
  ioctl(directory, FS_IOC_GETFLAGS, &flags);
  ioctl(directory, FS_IOC_FSGETXATTR, &project);
  append_bytes(reply, (uint32_t[]){(uint32_t)flags, project.fsx_projid}, 2 * sizeof(uint32_t));
  char names[XATTR_LIST_MAX];
  /* The kernel allocates as much as the buffer has, and most directories have no attribute. */
  ssize_t names_size = flistxattr(directory, NULL, 0) == 0 ? 0 : flistxattr(directory, names, sizeof names);
  for (char *name = names; name - names < names_size; name += strlen(name) + 1) {
    append_bytes(reply, name, strlen(name) + 1);
    ssize_t size = fgetxattr(directory, name, reserve_bytes(reply, XATTR_SIZE_MAX), XATTR_SIZE_MAX);
    if (size > 0) reply->size += (size_t)size;
  }
  return 0;
}

static int compare_with_access(int directory, const struct operation *operation, struct buffer *reply) {
  int outcome = compare_directory(directory, operation->data, operation->header.data_size, reply);
  if (outcome < 0 || operation->header.value == 0) return outcome;
  int result = append_status(directory, "", reply);
  if (result == 0) result = read_attributes(directory, reply);
  return result < 0 ? result : outcome;
}

static int mark_top_directory(int directory) {
  long flags = 0;
  if (ioctl(directory, FS_IOC_GETFLAGS, &flags) != 0) return -errno;
  flags |= FS_TOPDIR_FL;
  return check_result(ioctl(directory, FS_IOC_SETFLAGS, &flags));
}

/* A regular file must not become setuid. */
static int set_directory_mode(int directory, mode_t mode) {
  struct stat status;
  if (fstat(directory, &status) != 0 || !S_ISDIR(status.st_mode)) return -ENOTDIR;
  return check_result(fchmod(directory, mode & 07777));
}

/* other is the second directory of a rename or a link. An operation that opens returns a descriptor. */
int run_file_operation(int directory, const char *name, int other, const struct operation *operation,
                       struct buffer *reply) {
  int32_t value = operation->header.value;
  switch (operation->header.code) {
    case WRITE: return write_bytes(directory, operation->data, operation->header.data_size);
    case READ: return read_bytes(directory, value, reply);
    case SET_MODE: return set_directory_mode(directory, (mode_t)value);
    case LOCK: return check_result(flock(directory, LOCK_EX | LOCK_NB));
    case MARK_TOP_DIRECTORY: return mark_top_directory(directory);
    case READ_ATTRIBUTES: return read_attributes(directory, reply);
    case LIST_NAMES: return lseek(directory, 0, SEEK_SET) < 0 ? -errno : list_directory(directory, false, reply);
    case LIST_MOUNT_POINTS: return list_mount_points(directory, reply);
    case LIST_STATUSES: return list_directory(directory, true, reply);
    case COMPARE_DIRECTORY: return compare_with_access(directory, operation, reply);
    case READ_STATUS: return append_status(directory, name, reply);
    case OPEN_DIRECTORY: return check_result(openat(directory, name, DIRECTORY_FLAGS));
    case CREATE_DIRECTORY: return check_result(mkdirat(directory, name, (mode_t)value & 0777));
    case RENAME: return check_result(syscall(SYS_renameat2, directory, name, other, operation->data, value & 3));
    case REMOVE_FILE: return check_result(unlinkat(directory, name, 0));
    case REMOVE_DIRECTORY: return check_result(unlinkat(directory, name, AT_REMOVEDIR));
    case REMOVE_TREE: return remove_tree(directory, name, true);
    case REMOVE_EMPTY_TREE: return remove_tree(directory, name, false);
    case OPEN_FILE: return open_file(directory, name);
    case CREATE_FILE: return create_file(directory, name, value != 0);
    case CREATE_SYMLINK:
      return symlinkat(operation->data, directory, name) != 0 ? -errno : append_status(directory, name, reply);
    case READ_SYMLINK: return read_symlink(directory, name, reply);
    case WRITE_FILE: return write_file(directory, name, operation, reply);
    case READ_FILE: return read_file(directory, name, value, reply);
    case LINK_FILE: return check_result(linkat(other, name, directory, name, 0));
    default: return -ENOSYS;
  }
}
