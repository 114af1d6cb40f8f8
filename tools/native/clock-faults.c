/*
 * A library that the simulator preloads into nodes. It adds the offsets in the file PITON_SIM_CLOCK
 * to the clocks that the process reads, and subtracts them from the absolute deadlines of its waits.
 * See FaultyClock.java. A relative timeout, such as that of epoll_wait, is not affected.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

/* A deadline after MIN_WALL_SECONDS, in 2001, is on the wall clock: no machine runs for 31 years. */
enum { NANOS_PER_SECOND = 1000000000, MIN_WALL_SECONDS = 1000000000 };

struct Offsets {
  _Atomic int64_t monotonic_nanos;
  _Atomic int64_t wall_nanos;
};

static struct Offsets zero_offsets;
static struct Offsets *offsets = &zero_offsets;

typedef void *Dlsym(void *, const char *);

static Dlsym *find_dlsym(void) {
  static const char *const versions[] = {"GLIBC_2.34", "GLIBC_2.17", "GLIBC_2.2.5"};
  for (size_t index = 0; index < sizeof versions / sizeof *versions; index++) {
    Dlsym *function = dlvsym(RTLD_NEXT, "dlsym", versions[index]);
    if (function != NULL) return function;
  }
  abort();
}

/* Prefers GLIBC_2.3.2, since before glibc 2.36 dlsym finds the condition variables of 2.2.5. */
static void *find_next(void *_Atomic *cache, const char *name) {
  void *function = *cache;
  if (function == NULL) {
    function = dlvsym(RTLD_NEXT, name, "GLIBC_2.3.2");
    if (function == NULL) function = find_dlsym()(RTLD_NEXT, name);
    *cache = function;
  }
  return function;
}

/* Declares `next`, the C library's implementation of `name`. */
#define DECLARE_NEXT(name)         \
  static void *_Atomic next_cache; \
  __typeof__(name) *next = find_next(&next_cache, #name)

__attribute__((constructor)) static void map_offset_file(void) {
  const char *path = getenv("PITON_SIM_CLOCK");
  if (path == NULL) return;
  int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  void *mapping = mmap(NULL, sizeof *offsets, PROT_READ, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) abort();
  close(descriptor);
  offsets = mapping;
}

static int64_t get_offset(clockid_t clock) {
  switch (clock) {
    case CLOCK_MONOTONIC:
    case CLOCK_MONOTONIC_RAW:
    case CLOCK_MONOTONIC_COARSE:
      return offsets->monotonic_nanos;
    case CLOCK_REALTIME:
    case CLOCK_REALTIME_COARSE:
      return offsets->wall_nanos;
    default:
      return 0;
  }
}

static struct timespec add_nanos(struct timespec value, int64_t nanos) {
  int64_t fraction = value.tv_nsec + nanos % NANOS_PER_SECOND + NANOS_PER_SECOND;
  time_t seconds;
  if (__builtin_add_overflow(value.tv_sec, nanos / NANOS_PER_SECOND + fraction / NANOS_PER_SECOND - 1, &seconds)) {
    return value;
  }
  return (struct timespec){seconds, fraction % NANOS_PER_SECOND};
}

int clock_gettime(clockid_t clock, struct timespec *value) {
  DECLARE_NEXT(clock_gettime);
  int64_t offset;
  /* A freeze between the two reads would combine the time before it with the offset after it. */
  do {
    offset = get_offset(clock);
    if (next(clock, value) != 0) return -1;
  } while (offset != get_offset(clock));
  *value = add_nanos(*value, offset);
  return 0;
}

int gettimeofday(struct timeval *restrict value, void *restrict zone) {
  struct timespec now;
  if (zone != NULL) memset(zone, 0, sizeof(struct timezone));
  clock_gettime(CLOCK_REALTIME, &now);
  *value = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t *result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != NULL) *result = now.tv_sec;
  return now.tv_sec;
}

/* If the offset changed during the wait, the deadline may not have passed: a spurious wakeup. */
int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t clock,
                           const struct timespec *deadline) {
  DECLARE_NEXT(pthread_cond_clockwait);
  int64_t offset = get_offset(clock);
  struct timespec real_deadline = add_nanos(*deadline, -offset);
  int result = next(condition, mutex, clock, &real_deadline);
  return result == ETIMEDOUT && offset != get_offset(clock) ? 0 : result;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
  clockid_t clock = deadline->tv_sec > MIN_WALL_SECONDS ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  return pthread_cond_clockwait(condition, mutex, clock, deadline);
}

int sem_timedwait(sem_t *semaphore, const struct timespec *deadline) {
  DECLARE_NEXT(sem_timedwait);
  struct timespec real_deadline = add_nanos(*deadline, -get_offset(CLOCK_REALTIME));
  return next(semaphore, &real_deadline);
}

/*
 * The default lookup of Java's foreign function API passes the handle of a library that links the C
 * library, and so would bypass the preloaded clock_gettime. The last call must remain a tail call,
 * because RTLD_NEXT depends on the caller's address.
 */
void *dlsym(void *restrict handle, const char *restrict name) {
  if (handle != RTLD_NEXT && strcmp(name, "clock_gettime") == 0) return clock_gettime;
  return find_dlsym()(handle, name);
}
