/*
 * The protocol in which a host cache runs a job's command and this process performs its effects.
 * JobChannel.java is the other side and specifies it. Numbers are little-endian, like every
 * supported processor.
 */
#ifndef PITON_PROTOCOL_H
#define PITON_PROTOCOL_H

#include "launcher.h"

/* A change of this file needs a new version, so that another host responds with 404, or a flag in host.c. */
#define COMMAND_PATH "/v1/rpc/command-2-"

/* In the order of JobOperation.java. */
enum operation_code {
  WRITE_STDOUT,
  WRITE_STDERR,
  EXIT,
  DECLINE,
  PIN_MAIN,
  RESUME,
  CONFIRM,
  CLOSE,
  CREATE_PARENT,
  SET_CLEANUP,
  BEGIN_COMMIT,
  WRITE,
  READ,
  SET_MODE,
  LOCK,
  MARK_TOP_DIRECTORY,
  READ_ATTRIBUTES,
  LIST_NAMES,
  /* The following take a name. */
  READ_STATUS,
  OPEN_DIRECTORY,
  CREATE_DIRECTORY,
  RENAME,
  REMOVE_FILE,
  REMOVE_DIRECTORY,
  REMOVE_TREE,
  REMOVE_EMPTY_TREE,
  OPEN_FILE,
  CREATE_FILE,
  CREATE_SYMLINK,
  READ_SYMLINK,
  /* The following occur only in batches. */
  WRITE_FILE,
  READ_FILE,
  LINK_FILE,
  LIST_STATUSES,
  COMPARE_DIRECTORY,
  MOVE_FILE,
  /* It takes no name, and occurs outside batches. */
  LIST_MOUNT_POINTS,
};

enum { FLAG_REPLY = 1, FLAG_IGNORE_FAILURE = 2, FLAG_BATCH = 4 };

enum { MAX_DATA_BYTES = 2 << 20, PARENT_HANDLE = 0, DEFERRED_FAILURE = INT32_MIN };

struct operation_header {
  uint8_t code;
  uint8_t flags;
  uint16_t handle;
  uint16_t other_handle;
  uint16_t name_size;
  int32_t value;
  uint32_t data_size;
};

/* The name and the data follow in the same allocation, each with a NUL after it. */
struct operation {
  struct operation *next;
  struct operation_header header;
  char *name;
  char *data;
};

/* The value of a CONFIRM. Until it arrives, a status is sent without created_nanos, as a host of 0.6.0 expects. */
enum { CONFIRM_WITH_BIRTH_TIMES = 1 };

/* FileStatus.java defines each. */
enum { STATUS_MOUNT_ROOT = 1, STATUS_BIRTH_TIME = 2, STATUS_MAY_BE_MAPPED = 4 };

struct file_status {
  uint16_t mode;
  uint16_t flags;
  uint32_t owner_id, group_id, device_major, device_minor;
  uint64_t inode, size;
  int64_t modified_nanos, changed_nanos, created_nanos;
} __attribute__((packed));

struct buffer {
  char *bytes;
  size_t size;
  size_t capacity;
};

/* buffer.c. Each exits if memory runs out. */
void *allocate_memory(size_t size);
char *reserve_bytes(struct buffer *buffer, size_t size);
void append_bytes(struct buffer *buffer, const void *bytes, size_t size);
void free_buffer(struct buffer *buffer);
size_t begin_reply(struct buffer *replies);
void end_reply(struct buffer *replies, size_t start, int result);

/* checksum.c */
struct checksum {
  uint64_t size, hash;
  /* The bytes after the last whole word. */
  char tail[sizeof(uint64_t)];
};
void update_checksum(struct checksum *checksum, const char *bytes, size_t size);
bool are_checksums_equal(const struct checksum *first, const struct checksum *second);

/* host.c: the parts of PITON_URL and PITON_TOKEN. */
char *copy_field(const char *text, const char *separators);
const char *parse_socket_url(const char *urls);
bool is_token_valid(const char *token);

/* exchange.c: one HTTP request whose body and response are both streamed. */
enum { STATUS_UNREACHABLE = -1, STATUS_LOST = -2 };
/* Longer than the 10 seconds within which a node responds, so that the node's own error arrives. */
enum { HOST_TIMEOUT_SECONDS = 12 };
extern struct buffer pending_replies;
int open_exchange(const char *socket_path, const char *token, const char *command, bool is_duplex);
extern int exchange_timeout_seconds;
int open_request(const char *socket_path, const char *token, const char *head, bool is_duplex);
size_t receive_body_part(void *bytes, size_t size);
bool is_body_complete(void);
bool receive_body(void *bytes, size_t size);
void read_error(struct buffer *message, struct buffer *reason);
void defer_cancellation(bool is_deferred);
bool has_timed_out(void);
void close_exchange(void);

/* files.c: system calls on one name in one directory. Each returns a negated errno on failure. */
extern bool sends_birth_times;
int run_file_operation(int directory, const char *name, int other, const struct operation *operation,
                       struct buffer *reply);
int remove_tree(int directory, const char *name, bool removes_files);
int read_status(int directory, const char *name, struct file_status *result);
int list_directory(int directory, bool has_statuses, struct buffer *reply);

/* mount.c: appends the path of each mount point below the directory, relative to it, with a NUL. */
int list_mount_points(int directory, struct buffer *reply);

/* compare.c: returns how far the directory is as the data expects it. */
int compare_directory(int directory, const char *data, size_t size, struct buffer *reply);

/* target.c: the only files that a host may reach, and the handles that it holds. */
struct target {
  const char *argument;
  const char *path;
  bool has_parent;
  bool is_absent;
};
void open_target(char **arguments, const char *working_directory, struct target *target);
int find_descriptor(uint16_t handle);
bool is_legal_name(const char *name);
void run_operation(const struct operation *operation);
bool has_deferred_failure(void);
void release_target(void);

/* batches.c: operations on paths, which run in any order and whose results are sent in order. */
void add_to_batch(struct operation *operation);
bool advance_batches(void);
void finish_batches(void);

#endif
