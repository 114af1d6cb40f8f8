/*
 * Confines a host to the directory that the command line names. The host starts with a handle of
 * that directory's parent, in which it may use two names: the target's, and that of the user's
 * staging directory. Every other handle was opened below one of those.
 */
#define _GNU_SOURCE
#include "protocol.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

static char target_path[PATH_MAX], parent_path[PATH_MAX], staging_name[32];
/* NULL unless the command has a directory. */
static const char *target_name;
static bool offers_target;

/* Each descriptor plus one, so that an unused handle is zero. */
static int descriptors[UINT16_MAX + 1];
static size_t handle_count;
static bool is_failed;

/* What to remove if handle is closed before the commit: name/child in it, and an empty name. */
static struct {
  int handle;
  char name[NAME_MAX + 1], child[NAME_MAX + 1];
} cleanup = {.handle = -1};

int find_descriptor(uint16_t handle) { return descriptors[handle] - 1; }

bool has_deferred_failure(void) { return is_failed; }

bool is_legal_name(const char *name) {
  return name[0] != '\0' && strchr(name, '/') == NULL && strcmp(name, ".") != 0 && strcmp(name, "..") != 0;
}

static bool is_reachable_name(uint16_t handle, const char *name) {
  if (handle != PARENT_HANDLE) return is_legal_name(name);
  return target_name != NULL && (strcmp(name, target_name) == 0 || strcmp(name, staging_name) == 0);
}

static int store_descriptor(uint16_t handle, int descriptor) {
  if (descriptor < 0) return descriptor;
  descriptors[handle] = descriptor + 1;
  if (handle >= handle_count) handle_count = handle + 1u;
  return 0;
}

static void run_cleanup(void) {
  if (cleanup.handle < 0) return;
  int directory = find_descriptor((uint16_t)cleanup.handle);
  cleanup.handle = -1;
  int container = openat(directory, cleanup.name, O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  if (container < 0) return;
  remove_tree(container, cleanup.child, true);
  unlinkat(directory, cleanup.name, AT_REMOVEDIR);
  close(container);
}

static int close_handle(uint16_t handle) {
  if (handle == PARENT_HANDLE) return -EPERM;
  if (handle == cleanup.handle) run_cleanup();
  int descriptor = find_descriptor(handle);
  descriptors[handle] = 0;
  return descriptor >= 0 && close(descriptor) != 0 ? -errno : 0;
}

static int open_parent(void) {
  int parent = open(parent_path, O_PATH | O_DIRECTORY | O_CLOEXEC);
  return store_descriptor(PARENT_HANDLE, parent < 0 ? -errno : parent);
}

static int create_parent(void) {
  if (target_name == NULL) return -EPERM;
  if (find_descriptor(PARENT_HANDLE) >= 0) return 0;
  for (char *end = parent_path; *end != '\0';) {
    end = strchrnul(end + 1, '/');
    char separator = *end;
    *end = '\0';
    int error = mkdir(parent_path, 0777) == 0 ? 0 : errno;
    bool is_present = error == 0 || access(parent_path, F_OK) == 0;
    *end = separator;
    if (!is_present) return -error;
  }
  return open_parent();
}

/* The host parses the command line too, and declines if it finds another directory. */
static const char *find_directory_argument(char **arguments) {
  for (char **argument = arguments + 1; *argument != NULL; argument++) {
    if (strcmp(*argument, "--") == 0) return argument[1];
    if ((*argument)[0] != '-' || (*argument)[1] == '\0') return *argument;
    bool has_value = strcmp(*argument, "--rev") == 0 || strcmp(*argument, "--glob") == 0;
    if (has_value && *++argument == NULL) break;
  }
  return NULL;
}

/* An existing target may be named through a symlink, or as "." or "..". */
static bool resolve_target(const char *argument, const char *working_directory, bool *is_absent) {
  bool is_relative = argument[0] != '/';
  int length = snprintf(target_path, PATH_MAX, "%s%s%s", is_relative ? working_directory : "",
                        is_relative ? "/" : "", argument);
  if (length >= PATH_MAX) return false;
  *is_absent = access(target_path, F_OK) != 0;
  char absolute_path[PATH_MAX];
  if (!*is_absent) return realpath(strcpy(absolute_path, target_path), target_path) != NULL;
  while (length > 1 && (target_path[length - 1] == '/' || strcmp(target_path + length - 2, "/.") == 0)) {
    target_path[--length] = '\0';
  }
  return true;
}

/*
 * Leaves target->path NULL if the arguments name no usable directory, which the host then reports.
 * A repeated command keeps its target: the host may have changed what the argument resolves to.
 */
void open_target(char **arguments, const char *working_directory, struct target *target) {
  const char *argument = find_directory_argument(arguments);
  offers_target = is_mount_command(arguments[0]);
  if (target_name != NULL) {
    *target = (struct target){argument, target_path, find_descriptor(PARENT_HANDLE) >= 0, false};
    return;
  }
  if (argument == NULL || !resolve_target(argument, working_directory, &target->is_absent)) return;
  const char *separator = strrchr(target_path, '/');
  if (!is_legal_name(separator + 1)) return;
  snprintf(parent_path, PATH_MAX, "%.*s", separator == target_path ? 1 : (int)(separator - target_path), target_path);
  int result = open_parent();
  if (result < 0 && result != -ENOENT) return;
  target_name = separator + 1;
  snprintf(staging_name, sizeof staging_name, ".piton-staging-%u", geteuid());
  *target = (struct target){argument, target_path, result == 0, target->is_absent};

  /* As in a JVM: a deep tree needs a descriptor for each level. */
  struct rlimit limit;
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) setrlimit(RLIMIT_NOFILE, &(struct rlimit){limit.rlim_max, limit.rlim_max});
}

static int set_cleanup(const struct operation *operation) {
  if (!is_reachable_name(operation->header.handle, operation->name) || !is_legal_name(operation->data) ||
      strlen(operation->name) > NAME_MAX || strlen(operation->data) > NAME_MAX) {
    return -EPERM;
  }
  cleanup.handle = operation->header.handle;
  strcpy(cleanup.name, operation->name);
  strcpy(cleanup.child, operation->data);
  defer_cancellation(false);
  return 0;
}

/* Operations that were received before a signal still run, but no later one would finish the commit. */
static int begin_commit(void) {
  defer_cancellation(true);
  if (received_signal) {
    defer_cancellation(false);
    return -EINTR;
  }
  cleanup.handle = -1;
  return 0;
}

/* An absent name is left for the operation to report. */
static bool is_non_directory(uint16_t handle, const char *name) {
  struct stat status;
  return fstatat(find_descriptor(handle), name, &status, AT_SYMLINK_NOFOLLOW) == 0 && !S_ISDIR(status.st_mode);
}

/* Only directories move into the parent, since the next command would follow a symlink there. */
static bool is_permitted_rename(const struct operation *operation) {
  struct operation_header header = operation->header;
  return is_reachable_name(header.other_handle, operation->data) &&
         !(header.other_handle == PARENT_HANDLE && is_non_directory(header.handle, operation->name)) &&
         !(header.handle == PARENT_HANDLE && (header.value & RENAME_EXCHANGE) &&
           is_non_directory(header.other_handle, operation->data));
}

static bool is_permitted(const struct operation *operation) {
  struct operation_header header = operation->header;
  if (header.code < READ_STATUS || header.code == LIST_MOUNT_POINTS) return header.handle != PARENT_HANDLE;
  if (header.code == READ_STATUS && operation->name[0] == '\0') return true;
  if (header.code >= WRITE_FILE || (header.code >= OPEN_FILE && header.handle == PARENT_HANDLE)) return false;
  return is_reachable_name(header.handle, operation->name) && (header.code != RENAME || is_permitted_rename(operation));
}

static int perform_operation(const struct operation *operation, struct buffer *reply) {
  struct operation_header header = operation->header;
  if (header.code == RESUME) is_failed = false;
  if (header.code == CLOSE) return close_handle(header.handle);
  if (is_failed) return -ECANCELED;
  if (header.code == CONFIRM && header.value == CONFIRM_WITH_BIRTH_TIMES) sends_birth_times = true;
  if (header.code == RESUME || header.code == CONFIRM) return 0;
  if (header.code == CREATE_PARENT) return create_parent();
  if (header.code == SET_CLEANUP) return set_cleanup(operation);
  if (header.code == BEGIN_COMMIT) return begin_commit();
  bool opens = header.code == OPEN_DIRECTORY || header.code == OPEN_FILE || header.code == CREATE_FILE;
  if (!is_permitted(operation) ||
      (opens && (header.other_handle == PARENT_HANDLE || find_descriptor(header.other_handle) >= 0))) {
    return -EPERM;
  }
  int result = run_file_operation(find_descriptor(header.handle), operation->name,
                                  find_descriptor(header.other_handle), operation, reply);
  if (offers_target && opens && result >= 0 && header.handle == PARENT_HANDLE && strcmp(operation->name, target_name) == 0) {
    offer_directory(result);
  }
  return opens ? store_descriptor(header.other_handle, result) : result;
}

/* After a failure that the host does not wait for, nothing runs until the host has seen it. */
void run_operation(const struct operation *operation) {
  size_t previous_size = pending_replies.size;
  size_t start = begin_reply(&pending_replies);
  int result = perform_operation(operation, &pending_replies);
  bool is_present = operation->header.code == CREATE_DIRECTORY && result == -EEXIST;
  if (operation->header.flags & FLAG_REPLY) {
    end_reply(&pending_replies, start, result);
  } else if (result >= 0 || is_present || is_failed || (operation->header.flags & FLAG_IGNORE_FAILURE)) {
    pending_replies.size = previous_size;
  } else {
    is_failed = true;
    pending_replies.size = start;
    append_bytes(&pending_replies, (int32_t[]){-result, operation->header.code, operation->header.handle}, 12);
    append_bytes(&pending_replies, operation->name, strlen(operation->name));
    end_reply(&pending_replies, start, DEFERRED_FAILURE);
  }
}

/* Requires that no batch runs. The locks are held until the staged files are gone. */
void release_target(void) {
  run_cleanup();
  while (handle_count > PARENT_HANDLE + 1) close_handle((uint16_t)--handle_count);
  is_failed = sends_birth_times = false;
}
