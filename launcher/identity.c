/*
 * A command may share a daemon only with callers that the kernel treats identically. Each distinct
 * identity gets a daemon of its own, so the Java code never has to imitate its caller.
 */
#define _GNU_SOURCE
#include "launcher.h"

#include <fcntl.h>
#include <limits.h>
#include <linux/capability.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MAX_GROUP_COUNT = 1024, IOPRIO_WHO_PROCESS = 1, KEYCTL_GET_KEYRING_ID = 0, KEY_SPEC_SESSION_KEYRING = -3 };

/* FNV-1a. The socket directory, not this hash, keeps other users out. */
static void hash_bytes(uint64_t *hash, const void *bytes, size_t length) {
  for (size_t index = 0; index < length; index++) {
    *hash = (*hash ^ ((const unsigned char *)bytes)[index]) * 0x100000001b3u;
  }
}

static void hash_number(uint64_t *hash, uint64_t number) { hash_bytes(hash, &number, sizeof number); }

static void hash_string(uint64_t *hash, const char *text) { hash_bytes(hash, text, strlen(text) + 1); }

static bool hash_file(uint64_t *hash, const char *path) {
  int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  char content[4096];
  ssize_t length = read(descriptor, content, sizeof content);
  if (length > 0) hash_bytes(hash, content, (size_t)length);
  close(descriptor);
  return length > 0;
}

static bool hash_inode(uint64_t *hash, const char *path, struct stat *status) {
  if (stat(path, status) != 0) return false;
  hash_number(hash, status->st_dev);
  hash_number(hash, status->st_ino);
  return true;
}

/* The build replaces lib/build-id whenever any file of the distribution changes. */
static bool hash_distribution(uint64_t *hash, const char *home) {
  char path[PATH_MAX + sizeof "/lib/build-id"];
  strcpy(stpcpy(path, home), "/lib/build-id");
  struct stat status;
  if (!hash_inode(hash, path, &status)) return false;
  hash_bytes(hash, &status.st_ctim, sizeof status.st_ctim);
  hash_string(hash, home);
  const char *java_options = getenv("PITON_JAVA_OPTIONS");
  hash_string(hash, java_options == NULL ? "" : java_options);
  return true;
}

static bool hash_credentials(uint64_t *hash) {
  gid_t groups[MAX_GROUP_COUNT];
  int group_count = getgroups(MAX_GROUP_COUNT, groups);
  struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
  struct __user_cap_data_struct capabilities[_LINUX_CAPABILITY_U32S_3] = {0};
  if (group_count < 0 || getuid() != geteuid() || syscall(SYS_capget, &header, capabilities) != 0) {
    return false;
  }
  hash_number(hash, geteuid());
  hash_number(hash, getegid());
  hash_bytes(hash, groups, (size_t)group_count * sizeof *groups);
  hash_bytes(hash, capabilities, sizeof capabilities);
  hash_number(hash, (uint64_t)prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0));
  /* The AppArmor or SELinux label, and the keys of encrypted and network file systems. */
  hash_file(hash, "/proc/self/attr/current");
  hash_number(hash, (uint64_t)syscall(SYS_keyctl, KEYCTL_GET_KEYRING_ID, KEY_SPEC_SESSION_KEYRING, 0));
  mode_t mask = umask(0);
  umask(mask);
  hash_number(hash, mask);
  return true;
}

int read_mount_id(const char *path) {
  int descriptor = open(path, O_PATH | O_CLOEXEC);
  if (descriptor < 0) return -1;
  char info_path[sizeof "/proc/self/fdinfo/2147483647"], line[128];
  snprintf(info_path, sizeof info_path, "/proc/self/fdinfo/%d", descriptor);
  FILE *info = fopen(info_path, "re");
  int mount_id = -1;
  while (info != NULL && fgets(line, sizeof line, info) != NULL) {
    if (strncmp(line, "mnt_id:", strlen("mnt_id:")) == 0) mount_id = atoi(line + strlen("mnt_id:"));
  }
  if (info != NULL) fclose(info);
  close(descriptor);
  return mount_id;
}

/* Bind mounts of one directory share its inode, but have different mounts below them. */
static bool hash_root_mount(uint64_t *hash) {
  int mount_id = read_mount_id("/");
  hash_number(hash, (uint64_t)mount_id);
  return mount_id >= 0;
}

static bool hash_namespaces(uint64_t *hash) {
  struct stat status;
  if (!hash_inode(hash, "/", &status) || !hash_root_mount(hash)) return false;
  static const char *const LINKS[] = {"/proc/self/ns/mnt", "/proc/self/ns/net", "/proc/self/ns/user",
                                      "/proc/self/ns/pid", "/proc/self/ns/time"};
  for (size_t index = 0; index < LENGTH(LINKS); index++) {
    char target[64];
    ssize_t length = readlink(LINKS[index], target, sizeof target);
    /* A kernel can lack the other kinds, but always has mount namespaces. */
    if (length < 0 && index == 0) return false;
    if (length > 0) hash_bytes(hash, target, (size_t)length);
  }
  return true;
}

static void hash_resource_limits(uint64_t *hash) {
  for (int resource = 0; resource < RLIM_NLIMITS; resource++) {
    struct rlimit limit = {0};
    getrlimit(resource, &limit);
    hash_number(hash, resource == RLIMIT_NOFILE ? limit.rlim_max : limit.rlim_cur);
  }
  hash_number(hash, (uint64_t)personality(0xffffffff));
  hash_number(hash, (uint64_t)sched_getscheduler(0));
  hash_number(hash, (uint64_t)syscall(SYS_ioprio_get, IOPRIO_WHO_PROCESS, 0));
  hash_file(hash, "/proc/self/oom_score_adj");
  hash_number(hash, (uint64_t)getpriority(PRIO_PROCESS, 0));
  cpu_set_t processors;
  if (sched_getaffinity(0, sizeof processors, &processors) == 0) {
    hash_bytes(hash, &processors, sizeof processors);
  }
  /* Killing one job's control group must not kill a daemon that serves another job. */
  hash_file(hash, "/proc/self/cgroup");
}

bool compute_daemon_key(const char *home, uint64_t *key) {
  /* The caller states that every command with this id runs under the same filters and rules. */
  const char *sandbox_id = getenv("PITON_SANDBOX_ID");
  if (sandbox_id == NULL) sandbox_id = "";
  if (!has_shareable_limits() || (sandbox_id[0] == '\0' && !is_unconfined())) return false;
  *key = 0xcbf29ce484222325u;
  hash_string(key, sandbox_id);
  hash_resource_limits(key);
  return hash_distribution(key, home) && hash_credentials(key) && hash_namespaces(key);
}
