/* User namespaces that serve only as the id mappings of lower layers. */
#define _GNU_SOURCE
#include "helper.h"

#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

enum { CACHED_NAMESPACE_COUNT = 64 };

static int wait_until_killed(void *unused) {
  (void)unused;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  close_range(0, ~0u, 0);
  pause();
  return 0;
}

static int open_process_file(pid_t process, const char *name, int flags) {
  char path[64];
  snprintf(path, sizeof path, "%d/%s", process, name);
  return openat(proc_directory, path, flags | O_CLOEXEC);
}

static bool map_root(pid_t process, const char *name, unsigned id) {
  int file = open_process_file(process, name, O_WRONLY);
  if (file < 0) return false;
  bool is_written = dprintf(file, "0 %u 1\n", id) > 0;
  close(file);
  return is_written;
}

static int create_user_namespace(uid_t user_id, gid_t group_id) {
  static _Alignas(16) char stack[16 << 10];
  pid_t child = clone(wait_until_killed, stack + sizeof stack, CLONE_NEWUSER | SIGCHLD, NULL);
  if (child < 0) return -1;
  bool is_mapped = map_root(child, "uid_map", user_id) && map_root(child, "gid_map", group_id);
  int namespace = is_mapped ? open_process_file(child, "ns/user", O_RDONLY) : -1;
  kill(child, SIGKILL);
  waitpid(child, NULL, 0);
  return namespace;
}

int get_user_namespace(uid_t user_id, gid_t group_id) {
  static struct {
    uid_t user_id;
    gid_t group_id;
    int namespace;
  } cache[CACHED_NAMESPACE_COUNT];
  size_t index = (user_id * 31u + group_id) % CACHED_NAMESPACE_COUNT;
  if (cache[index].namespace <= 0 || cache[index].user_id != user_id || cache[index].group_id != group_id) {
    if (cache[index].namespace > 0) close(cache[index].namespace);
    cache[index].user_id = user_id;
    cache[index].group_id = group_id;
    cache[index].namespace = create_user_namespace(user_id, group_id);
  }
  return cache[index].namespace;
}
