/*
 * piton-mount-helper: what a host cache cannot do for mounts, because it has no privilege and does
 * not outlive its own restart. See docs/mounts.md. HelperConnection.java is the other side of its socket.
 */
#ifndef PITON_MOUNT_HELPER_H
#define PITON_MOUNT_HELPER_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/socket.h>

enum { PROTOCOL_VERSION = 1, MAX_LAYER_COUNT = 5, LAYER_NAME_BYTES = 160, MAX_DATA_BYTES = 32 << 10, BOOT_ID_BYTES = 37 };

enum request_type { REQUEST_SERVE = 1, REQUEST_MOUNT, REQUEST_UNMOUNT, REQUEST_READ_AHEAD, REQUEST_REVOKE };

/* The first message of a connection. A mount or an unmount carries the job's connection to the host. */
struct request {
  uint32_t version;
  uint32_t type;
  uint32_t data_size;
  /* Names in the root of the shared mount, from the top layer down. An unused one is empty. */
  char layers[MAX_LAYER_COUNT][LAYER_NAME_BYTES];
  /* The content of .piton/state, the paths to read ahead, each with a NUL, or the watch to revoke. The message ends with it. */
  char data[MAX_DATA_BYTES];
};

/* A reply is one of these bytes, and then a message for the job's user. That of a new mount is its watch. */
enum reply_code {
  REPLY_SUCCESS,
  REPLY_REFUSED,
  REPLY_UNSUPPORTED,
  /* Not what was requested is mounted, but what the directory held before a reboot. */
  REPLY_RESUMED,
};

/* The job, as the kernel reports the peer of its connection. The host cannot choose it. */
struct job {
  struct ucred credentials;
  int process;
  /* Maps root to the job's ids; -1 if those are root's. */
  int user_namespace;
};

/* main.c */
extern int shared_mount, unmount_events, proc_directory;
extern uid_t host_user_id;
extern char boot_id[BOOT_ID_BYTES];
void send_reply(int connection, enum reply_code code, const char *message);

/* device.c: the FUSE connection, which the host serves. */
int create_shared_mount(int device);
void resend_requests(int device);
_Noreturn void fail_requests(int device);

/* idmap.c: returns a descriptor that stays open until the next call, or -1. */
int get_user_namespace(uid_t user_id, gid_t group_id);

/* overlay.c: each runs in a process of its own, replies, and exits. */
_Noreturn void mount_overlay(int connection, const struct request *request, const struct job *job);
_Noreturn void unmount_overlay(int connection, const struct job *job);
_Noreturn void read_ahead(int connection, const struct request *request);

/* revoke.c: `group` is a fanotify group for permission events. */
bool prepare_revocations(void);
bool create_owner_record(int storage, int job_directory, int watch, dev_t device, uid_t host_user);
void remove_owner_record(int watch);
_Noreturn void revoke_mount(int connection, const struct request *request, int group);
_Noreturn void answer_opens(int group);

/* readahead.c */
void read_paths(int root, const char *paths, size_t size);

/* storage.c: the directories of the jobs, below the working directory. */
enum { JOB_PATH_BYTES = 160 };
/* What a later boot needs to mount a job's files again. */
struct job_record {
  /* In saved/. It stands for the job's user and the directory under the mount. */
  char saved_path[JOB_PATH_BYTES];
  char boot_id[BOOT_ID_BYTES];
  char layers[MAX_LAYER_COUNT][LAYER_NAME_BYTES];
};
/* In .piton, as in Layout.java. While a resumed mount has it, the end of its namespace saves it again. */
#define UNREPORTED_MARK "unreported-mount"

enum { SAVED_JOB_ABSENT = -1, SAVED_JOB_AMBIGUOUS = -2 };

int open_child(int parent, const char *name);
int lock_saved_job(const char *saved_path, const char *legacy_path, char path[static JOB_PATH_BYTES], struct job_record *record);
void release_job(const char *path);
int write_job_record(int job_directory, const struct job_record *record);
bool read_job_record(int job_directory, struct job_record *record);
bool prepare_storage(void);
void format_job_path(char path[static JOB_PATH_BYTES], int watch);
void format_new_job_path(char path[static JOB_PATH_BYTES], pid_t worker);
int count_jobs(void);
bool is_empty_directory(int directory);
void discard_entry(int parent, const char *name);
void save_jobs(void);
void expire_saved_jobs(void);
void empty_trash(void);

/* state.c: the first .piton/state of a mount, which is not synced. */
void record_initial_state(int job_directory, int metadata, const char *bytes, size_t size);
int restore_initial_state(int job_directory, int metadata);

#endif
