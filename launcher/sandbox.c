/*
 * Decides whether a caller's restrictions can be compared with another's. Seccomp filters and
 * Landlock rules cannot be read back, and a limit on a whole process would be divided among the
 * commands of a daemon.
 */
#define _GNU_SOURCE
#include "launcher.h"

#include <errno.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

enum {
  /* The same on every architecture, and absent from older C libraries. */
  SYSCALL_LANDLOCK_CREATE_RULESET = 444,
  SYSCALL_LANDLOCK_RESTRICT_SELF = 446,
  LANDLOCK_ACCESS_EXECUTE = 1,
  MAX_LANDLOCK_LAYER_COUNT = 16,
  /* 64 descriptors for each command that a daemon runs at once. */
  MIN_SHARED_DESCRIPTOR_LIMIT = 16384,
};

/* Adds layers to this thread until the kernel rejects one, which reveals how many it inherited. */
static void *probe_landlock(void *ruleset) {
  int layer_count = 0;
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) return NULL;
  while (layer_count <= MAX_LANDLOCK_LAYER_COUNT &&
         syscall(SYSCALL_LANDLOCK_RESTRICT_SELF, *(int *)ruleset, 0) == 0) {
    layer_count++;
  }
  return layer_count == MAX_LANDLOCK_LAYER_COUNT && errno == E2BIG ? ruleset : NULL;
}

static bool is_free_of_landlock(void) {
  uint64_t handled_access = LANDLOCK_ACCESS_EXECUTE;
  int ruleset = (int)syscall(SYSCALL_LANDLOCK_CREATE_RULESET, &handled_access, sizeof handled_access, 0);
  if (ruleset < 0) return errno == ENOSYS || errno == EOPNOTSUPP;
  pthread_t thread;
  void *result = NULL;
  if (pthread_create(&thread, NULL, probe_landlock, &ruleset) == 0) pthread_join(thread, &result);
  close(ruleset);
  return result != NULL;
}

bool has_shareable_limits(void) {
  static const int CUMULATIVE_LIMITS[] = {RLIMIT_CPU, RLIMIT_AS, RLIMIT_DATA};
  struct rlimit limit;
  for (size_t index = 0; index < LENGTH(CUMULATIVE_LIMITS); index++) {
    if (getrlimit(CUMULATIVE_LIMITS[index], &limit) != 0 || limit.rlim_cur != RLIM_INFINITY) return false;
  }
  /* Every JVM raises its soft limit to the hard one. */
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_max >= MIN_SHARED_DESCRIPTOR_LIMIT;
}

/* Seccomp comes first, since a filter may punish the Landlock probe. */
bool is_unconfined(void) { return prctl(PR_GET_SECCOMP, 0, 0, 0, 0) == 0 && is_free_of_landlock(); }
