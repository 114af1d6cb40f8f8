/*
 * Mounts and unmounts a job's overlay. The job names its directory by a descriptor, and every check
 * and the mount use that descriptor, so no symlink or rename can redirect them.
 */
#define _GNU_SOURCE
#include "helper.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sched.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

/* As in launcher/mount.c. O_APPEND, which a directory has no other use for, is the job's consent. */
enum { OFFERED_DESCRIPTOR = 200 };

enum { MAX_JOB_COUNT = 4096, ZFS_MAGIC = 0x2fc12fc1, JOB_EXIT_TIMEOUT_MILLISECONDS = 1000 };

static int reply_connection;

static _Noreturn void exit_with_reply(enum reply_code code, const char *message) {
  send_reply(reply_connection, code, message);
  _exit(code);
}

static void check_request(bool is_allowed, const char *message) {
  if (!is_allowed) exit_with_reply(REPLY_REFUSED, message);
}

static int check_call(int result, const char *action) {
  if (result >= 0) return result;
  char message[256];
  snprintf(message, sizeof message, "the mount helper cannot %s: %m", action);
  exit_with_reply(REPLY_UNSUPPORTED, message);
}

static int take_directory(const struct job *job, struct stat *status) {
  int directory = check_call((int)syscall(SYS_pidfd_getfd, job->process, OFFERED_DESCRIPTOR, 0), "get the job's directory");
  check_request((fcntl(directory, F_GETFL) & O_APPEND) && fstat(directory, status) == 0 && S_ISDIR(status->st_mode),
                "was not offered by the job");
  check_request(status->st_uid == job->credentials.uid || job->credentials.uid == 0, "belongs to another user");
  return directory;
}

/* A job also owns directories in /proc and in its control group, which privileged programs read. */
static bool holds_ordinary_files(const struct statfs *file_system) {
  static const uint32_t TYPES[] = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,      ZFS_MAGIC,
                                   TMPFS_MAGIC,      RAMFS_MAGIC,     NFS_SUPER_MAGIC,   OVERLAYFS_SUPER_MAGIC, FUSE_SUPER_MAGIC};
  for (size_t index = 0; index < sizeof TYPES / sizeof *TYPES; index++) {
    if ((uint32_t)file_system->f_type == TYPES[index]) return true;
  }
  return false;
}

static int create_directory(int parent, const char *name, mode_t mode, const struct ucred *owner) {
  check_call(mkdirat(parent, name, mode), "create a directory");
  int directory = check_call(openat(parent, name, O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open a directory");
  if (owner != NULL) check_call(fchown(directory, owner->uid, owner->gid), "give a directory to the job");
  return directory;
}

static void write_file(int parent, const char *name, const char *bytes, size_t size, const struct ucred *owner) {
  int file = check_call(openat(parent, name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644), "create a file");
  errno = ENOSPC;
  check_call(write(file, bytes, size) == (ssize_t)size ? fchown(file, owner->uid, owner->gid) : -1, "write a file");
  close(file);
}

static void set_mount_attributes(int mount, struct mount_attr attributes, const char *action) {
  check_call(mount_setattr(mount, "", AT_EMPTY_PATH, &attributes, sizeof attributes), action);
}

static int open_layer(const char *name, int user_namespace) {
  check_request(strnlen(name, LAYER_NAME_BYTES) < LAYER_NAME_BYTES && name[strspn(name, "0123456789abcdef-")] == '\0',
                "has a malformed layer name");
  int layer = check_call(open_tree(shared_mount, name, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_SYMLINK_NOFOLLOW),
                         "open a layer, which needs Linux 6.15");
  if (user_namespace >= 0) {
    set_mount_attributes(layer, (struct mount_attr){.attr_set = MOUNT_ATTR_IDMAP, .userns_fd = (uint64_t)user_namespace},
                         "map the ids of a layer");
  }
  return layer;
}

static void add_layers(int context, const char names[][LAYER_NAME_BYTES], int user_namespace) {
  for (int index = 0; index < MAX_LAYER_COUNT && names[index][0] != '\0'; index++) {
    check_call(fsconfig(context, FSCONFIG_SET_FD, "lowerdir+", NULL, open_layer(names[index], user_namespace)), "add a layer");
  }
}

static int configure_overlay(const struct job_record *record, const struct job *job, int upper, int work) {
  static const char *const OPTIONS[][2] = {{"source", "piton"}, {"redirect_dir", "on"}, {"xino", "on"},
                                           {"index", "off"},    {"metacopy", "off"},    {"nfs_export", "off"}};
  int context = check_call(fsopen("overlay", FSOPEN_CLOEXEC), "use overlayfs");
  for (size_t index = 0; index < sizeof OPTIONS / sizeof *OPTIONS; index++) {
    check_call(fsconfig(context, FSCONFIG_SET_STRING, OPTIONS[index][0], OPTIONS[index][1], 0), "set an option of overlayfs");
  }
  /* Otherwise each copy-up syncs its file, and each unmount the whole file system. */
  check_call(fsconfig(context, FSCONFIG_SET_FLAG, "volatile", NULL, 0), "set an option of overlayfs");
  add_layers(context, record->layers, job->user_namespace);
  check_call(fsconfig(context, FSCONFIG_SET_FD, "upperdir", NULL, upper), "keep an overlay's files on its file system");
  check_call(fsconfig(context, FSCONFIG_SET_FD, "workdir", NULL, work), "keep an overlay's files on its file system");
  return context;
}

static int create_overlay(const struct job_record *record, const struct job *job, int upper, int work, unsigned attributes) {
  int context = configure_overlay(record, job, upper, work);
  int result = fsconfig(context, FSCONFIG_CMD_CREATE, NULL, NULL, 0);
  if (result != 0 && errno == EIO) {
    /* The kernel refuses a volatile overlay until syncfs has reported its file system's last write error. */
    if (syncfs(upper) != 0) fprintf(stderr, "an earlier write of a mount has failed: %m\n");
    close(context);
    context = configure_overlay(record, job, upper, work);
    result = fsconfig(context, FSCONFIG_CMD_CREATE, NULL, NULL, 0);
  }
  check_call(result, "create the overlay");
  return check_call(fsmount(context, FSMOUNT_CLOEXEC, attributes), "mount the overlay");
}

/* A volatile overlay ignores fsync. Through this read-only view of the real .piton, a command can sync its records. */
static void attach_sync_view(int overlay, int metadata) {
  int view = check_call(open_tree(metadata, "", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH), "open .piton");
  set_mount_attributes(view, (struct mount_attr){.attr_set = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOEXEC},
                       "restrict the view of .piton");
  check_call(move_mount(view, "", overlay, ".piton/mount", MOVE_MOUNT_F_EMPTY_PATH), "attach the view of .piton");
}

/*
 * Returns the watch of a directory's inode, which is the same for every call. A watch keeps no mount
 * alive, and reports IN_UNMOUNT once the last one is gone. Leaves the working directory there.
 */
static int watch_directory(int directory) {
  check_call(fchdir(directory), "enter the overlay");
  return check_call(inotify_add_watch(unmount_events, ".", IN_UNMOUNT), "watch the overlay");
}

static void enter_namespace(const struct job *job) { check_call(setns(job->process, CLONE_NEWNS), "enter the job's mount namespace"); }

/* The directories of one mount, and the path of the first. */
struct job_files {
  int directory, upper, metadata;
  char path[JOB_PATH_BYTES];
};

/*
 * Stores the name that stands for the job's user and `directory` in saved/, and the name that 0.7.0
 * gave them. An inode number alone is used again, so a directory without a birth time has no earlier mount.
 */
static bool identify_directory(int directory, const struct statfs *file_system, const struct job *job,
                               char path[static JOB_PATH_BYTES], char legacy_path[static JOB_PATH_BYTES]) {
  uint32_t type = (uint32_t)file_system->f_type;
  /* Containers of one image share its inodes. The id of any other type can change with the device's number. */
  uint64_t file_system_id = 0;
  if (type == OVERLAYFS_SUPER_MAGIC || type == BTRFS_SUPER_MAGIC || type == ZFS_MAGIC) {
    memcpy(&file_system_id, &file_system->f_fsid, sizeof file_system_id);
  }
  struct statx status;
  check_call(statx(directory, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status), "read the directory's status");
  snprintf(legacy_path, JOB_PATH_BYTES, "saved/%u-%llu-%lld.%u", job->credentials.uid, (unsigned long long)status.stx_ino,
           (long long)status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  if (type == OVERLAYFS_SUPER_MAGIC) {
    /* The copy-up gives the directory its own birth time, which no later change then resets. */
    futimens(directory, NULL);
    check_call(statx(directory, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status), "read the directory's status");
  }
  snprintf(path, JOB_PATH_BYTES, "saved/%u-%llx-%llx-%llx.%x", job->credentials.uid, (unsigned long long)file_system_id,
           (unsigned long long)status.stx_ino, (unsigned long long)status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  return status.stx_mask & STATX_BTIME;
}

/* Takes the layers of an earlier boot's mount into `record`. */
static bool open_saved_files(struct job_record *record, const char *legacy_path, const struct job *job, struct job_files *files) {
  struct job_record saved;
  files->directory = lock_saved_job(record->saved_path, legacy_path, files->path, &saved);
  if (files->directory == SAVED_JOB_AMBIGUOUS) {
    char message[400];
    snprintf(message, sizeof message,
             "had the mounts of several jobs before the reboot, so none is brought back. Their files stay in "
             "DATA_DIRECTORY.mounts/%s* for 7 days; repeat the command for a new mount", record->saved_path);
    exit_with_reply(REPLY_REFUSED, message);
  }
  if (files->directory < 0) return false;
  files->upper = open_child(files->directory, "upper");
  files->metadata = open_child(files->upper, ".piton");
  if (open_child(files->metadata, "mount") < 0) return false;
  memcpy(record->layers, saved.layers, sizeof saved.layers);
  /* overlayfs refuses the work directory of a volatile mount. */
  discard_entry(files->directory, "work");
  check_call(restore_initial_state(files->directory, files->metadata), "restore .piton/state");
  unlinkat(files->metadata, UNREPORTED_MARK, 0);
  write_file(files->metadata, UNREPORTED_MARK, "", 0, &job->credentials);
  return true;
}

static void create_files(const struct request *request, const struct job *job, mode_t mode, struct job_files *files) {
  format_new_job_path(files->path, getpid());
  files->directory = create_directory(AT_FDCWD, files->path, 0700, NULL);
  files->upper = create_directory(files->directory, "upper", mode, &job->credentials);
  files->metadata = create_directory(files->upper, ".piton", 0755, &job->credentials);
  check_call(mkdirat(files->metadata, "mount", 0755), "create a directory");
  write_file(files->metadata, "state", request->data, request->data_size, &job->credentials);
  record_initial_state(files->directory, files->metadata, request->data, request->data_size);
}

/* From here on, the end of the overlay removes its files. */
static void register_job(int storage, const struct job_files *files, const struct job_record *record, int watch) {
  char path[JOB_PATH_BYTES];
  format_job_path(path, watch);
  check_call(renameat(storage, files->path, storage, path), "name the job's directory");
  check_call(write_job_record(files->directory, record), "record the mount");
}

void mount_overlay(int connection, const struct request *request, const struct job *job) {
  reply_connection = connection;
  struct stat status;
  struct statfs file_system;
  int directory = take_directory(job, &status);
  check_call(fstatfs(directory, &file_system), "read the directory's file system");
  check_request(holds_ordinary_files(&file_system), "is on a type of file system that takes no mount");
  check_request(!(file_system.f_flags & ST_RDONLY), "is on a read-only file system");
  check_request(is_empty_directory(directory), "is not empty");
  if (count_jobs() >= MAX_JOB_COUNT) exit_with_reply(REPLY_UNSUPPORTED, "the host has its limit of 4096 mounts");

  struct job_record record;
  struct job_files files;
  memcpy(record.layers, request->layers, sizeof record.layers);
  strcpy(record.boot_id, boot_id);
  char legacy_path[JOB_PATH_BYTES];
  bool is_resumed = identify_directory(directory, &file_system, job, record.saved_path, legacy_path) &&
                    open_saved_files(&record, legacy_path, job, &files);
  if (!is_resumed) create_files(request, job, status.st_mode & 0777, &files);
  unsigned attributes = MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | (file_system.f_flags & ST_NOEXEC ? MOUNT_ATTR_NOEXEC : 0);
  int overlay = create_overlay(&record, job, files.upper, create_directory(files.directory, "work", 0700, NULL), attributes);
  attach_sync_view(overlay, files.metadata);
  int storage = check_call(open(".", O_PATH | O_CLOEXEC), "open its directory");
  int watch = watch_directory(overlay);
  check_call(fstat(overlay, &status), "read the overlay's status");
  check_call(create_owner_record(storage, files.directory, watch, status.st_dev, host_user_id) ? 0 : -1, "record the mount's owner");
  char watch_text[16];
  snprintf(watch_text, sizeof watch_text, "%d", watch);
  /* Saved files stay in saved/ until they are attached, and no timeout separates those two steps. */
  if (!is_resumed) register_job(storage, &files, &record, watch);
  enter_namespace(job);
  if (is_resumed) alarm(0);
  check_call(move_mount(overlay, "", directory, "", MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH), "attach the overlay");
  if (is_resumed) register_job(storage, &files, &record, watch);
  exit_with_reply(is_resumed ? REPLY_RESUMED : REPLY_SUCCESS, watch_text);
}

void unmount_overlay(int connection, const struct job *job) {
  reply_connection = connection;
  struct stat status;
  char path[JOB_PATH_BYTES];
  int directory = take_directory(job, &status);
  int storage = check_call(open(".", O_PATH | O_CLOEXEC), "open its directory");
  int watch = watch_directory(directory);
  format_job_path(path, watch);
  bool is_known = faccessat(storage, path, F_OK, 0) == 0;
  if (!is_known) inotify_rm_watch(unmount_events, watch);
  check_request(is_known, "is not a mount of this host's helper");
  enter_namespace(job);
  check_call(fchdir(directory), "enter the overlay");
  check_call(umount2(".", MNT_DETACH), "detach the overlay");
  unlinkat(open_child(open_child(open_child(storage, path), "upper"), ".piton"), UNREPORTED_MARK, 0);
  send_reply(connection, REPLY_SUCCESS, "");
  /* The last reference pays for freeing the overlay's inodes, which the job need not wait for. */
  poll(&(struct pollfd){.fd = job->process, .events = POLLIN}, 1, JOB_EXIT_TIMEOUT_MILLISECONDS);
  _exit(REPLY_SUCCESS);
}

void read_ahead(int connection, const struct request *request) {
  reply_connection = connection;
  int root;
  /* An overlay without an upper directory needs two layers. */
  if (request->layers[1][0] == '\0') {
    root = open_layer(request->layers[0], -1);
  } else {
    int context = check_call(fsopen("overlay", FSOPEN_CLOEXEC), "use overlayfs");
    add_layers(context, request->layers, -1);
    check_call(fsconfig(context, FSCONFIG_CMD_CREATE, NULL, NULL, 0), "create the overlay");
    root = check_call(fsmount(context, FSMOUNT_CLOEXEC, MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV), "mount the overlay");
  }
  read_paths(root, request->data, request->data_size);
  exit_with_reply(REPLY_SUCCESS, "");
}
