/*
 * Runs consecutive operations on paths in batches, on several threads if there are several cores.
 * Handles do not change meanwhile, since any other operation waits for finish_batches.
 */
#define _GNU_SOURCE
#include "protocol.h"

#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum {
  BATCH_OPERATION_COUNT = 16,
  BATCH_BYTES = 256 << 10,
  /* A large job has longer batches, which open fewer directories twice, and more threads. */
  LARGE_JOB_OPERATION_COUNT = 1024,
  LARGE_BATCH_OPERATION_COUNT = 48,
  SMALL_JOB_WORKER_COUNT = 7,
  MAX_WORKER_COUNT = 15,
  MAX_QUEUED_BATCH_COUNT = 3 * MAX_WORKER_COUNT,
  /* Deeper directories share the last level, which bounds the open descriptors. */
  MAX_CURSOR_DEPTH = 24,
  /* Above the descriptors of two full cursors for each thread. */
  DESCRIPTOR_TABLE_SIZE = 1024,
};

/* The open directories along the last path, so that paths in order open each directory once. */
struct cursor {
  uint16_t handle;
  struct buffer path;
  size_t depth;
  struct {
    int descriptor;
    size_t path_length;
  } levels[MAX_CURSOR_DEPTH];
};

struct batch {
  struct batch *next;
  struct operation *first, **end;
  size_t operation_count, data_size;
  struct buffer replies;
  bool is_done;
};

/* The destination's cursor, and that of a link's or a move's source. */
static _Thread_local struct cursor cursors[2];

static struct batch *open_batch;
static int max_worker_count = -1, worker_count;
static size_t batched_count;

/* The submitted batches in order. The mutex guards next_unclaimed, and each next and is_done. */
static struct batch *oldest, *newest, *next_unclaimed;
static size_t queued_count;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t batch_submitted = PTHREAD_COND_INITIALIZER, batch_done = PTHREAD_COND_INITIALIZER;

static void close_levels(struct cursor *cursor, size_t depth) {
  while (cursor->depth > depth) close(cursor->levels[--cursor->depth].descriptor);
}

static void close_cursors(void) {
  for (size_t index = 0; index < LENGTH(cursors); index++) close_levels(&cursors[index], 0);
}

/* Returns the directory at the first length bytes of path, or a negated errno. */
static int move_cursor(struct cursor *cursor, uint16_t handle, const char *path, size_t length, bool creates) {
  if (handle == PARENT_HANDLE) return -EPERM;
  if (handle != cursor->handle) close_levels(cursor, 0);
  cursor->handle = handle;
  size_t offset = 0;
  for (; cursor->depth > 0; close_levels(cursor, cursor->depth - 1)) {
    size_t end = cursor->levels[cursor->depth - 1].path_length;
    if (end <= length && (end == length || path[end] == '/') && memcmp(path, cursor->path.bytes, end) == 0) {
      offset = end + 1;
      break;
    }
  }
  cursor->path.size = 0;
  append_bytes(&cursor->path, path, length);
  append_bytes(&cursor->path, "", 1);
  int directory = cursor->depth > 0 ? cursor->levels[cursor->depth - 1].descriptor : find_descriptor(handle);
  while (offset < length) {
    char *name = cursor->path.bytes + offset, *end = strchrnul(name, '/');
    char separator = *end;
    *end = '\0';
    int child = -EPERM;
    if (is_legal_name(name)) {
      int error = creates && mkdirat(directory, name, 0777) != 0 && errno != EEXIST ? errno : 0;
      child = openat(directory, name, O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
      if (child < 0) child = error != 0 ? -error : -errno;
    }
    *end = separator;
    if (child < 0) return child;
    close_levels(cursor, MAX_CURSOR_DEPTH - 1);
    offset = (size_t)(end - cursor->path.bytes) + 1;
    cursor->levels[cursor->depth].descriptor = directory = child;
    cursor->levels[cursor->depth++].path_length = offset - 1;
  }
  return directory;
}

/* Returns the last component of path, and stores the length of the path of its parent. */
static const char *split_path(const char *path, size_t *parent_length) {
  const char *separator = strrchr(path, '/');
  *parent_length = separator == NULL ? 0 : (size_t)(separator - path);
  return separator == NULL ? path : separator + 1;
}

/* The data is the source's path below the other handle. */
static int move_file(const struct operation *operation, int directory, const char *name) {
  size_t parent_length;
  const char *source_name = split_path(operation->data, &parent_length);
  if (!is_legal_name(source_name)) return -EPERM;
  int source = move_cursor(&cursors[1], operation->header.other_handle, operation->data, parent_length, false);
  if (source < 0) return source;
  return syscall(SYS_renameat2, source, source_name, directory, name, RENAME_NOREPLACE) == 0 ? 0 : -errno;
}

static int perform_batched(const struct operation *operation, struct buffer *reply) {
  struct operation_header header = operation->header;
  size_t parent_length;
  const char *path = operation->name, *name = split_path(path, &parent_length);
  bool creates = header.code == WRITE_FILE || header.code == CREATE_SYMLINK || header.code == CREATE_DIRECTORY ||
                 header.code == LINK_FILE;
  bool reads_directory = header.code == LIST_STATUSES || header.code == READ_STATUS || header.code == READ_ATTRIBUTES ||
                         header.code == COMPARE_DIRECTORY;
  if (has_deferred_failure()) return -ECANCELED;
  if (!(creates || reads_directory || header.code == READ_FILE || header.code == READ_SYMLINK ||
        header.code == REMOVE_FILE || header.code == MOVE_FILE) ||
      !(is_legal_name(name) || (reads_directory && path[0] == '\0'))) {
    return -EPERM;
  }
  int source = header.code != LINK_FILE ? 0 : move_cursor(&cursors[1], header.other_handle, path, parent_length, false);
  if (source < 0) return source;
  int directory = move_cursor(&cursors[0], header.handle, path, parent_length, creates);
  if (directory < 0) return directory;
  if (header.code == MOVE_FILE) return move_file(operation, directory, name);
  if (!reads_directory || header.code == READ_STATUS) return run_file_operation(directory, name, source, operation, reply);

  int child = openat(directory, path[0] == '\0' ? "." : name, O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  if (child < 0) return -errno;
  int result = run_file_operation(child, "", -1, operation, reply);
  close(child);
  return result;
}

/* Frees the operation. */
static void run_batched(struct operation *operation, struct buffer *replies) {
  size_t start = begin_reply(replies);
  end_reply(replies, start, perform_batched(operation, replies));
  free(operation);
}

/* Requires the mutex, which it releases meanwhile. */
static void run_next_batch(void) {
  struct batch *batch = next_unclaimed;
  next_unclaimed = batch->next;
  pthread_mutex_unlock(&mutex);
  for (struct operation *operation = batch->first, *next; operation != NULL; operation = next) {
    next = operation->next;
    run_batched(operation, &batch->replies);
  }
  close_cursors();
  pthread_mutex_lock(&mutex);
  batch->is_done = true;
  pthread_cond_signal(&batch_done);
}

static void *run_worker(void *unused) {
  pthread_mutex_lock(&mutex);
  while (true) {
    while (next_unclaimed == NULL) pthread_cond_wait(&batch_submitted, &mutex);
    run_next_batch();
  }
  return unused;
}

/* The main thread gets every signal, and runs the batches itself if no thread can start. */
static void start_worker(void) {
  /* Once threads share the descriptor table, growing it waits about 20 ms for an RCU grace period. */
  if (worker_count == 0) close(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, DESCRIPTOR_TABLE_SIZE - 1));
  sigset_t all_signals, previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  pthread_t thread;
  worker_count = pthread_create(&thread, NULL, run_worker, NULL) == 0 ? worker_count + 1 : max_worker_count;
  pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
}

static bool is_large_job(void) { return batched_count > LARGE_JOB_OPERATION_COUNT; }

static bool is_open_batch_full(void) {
  return open_batch->operation_count >= (is_large_job() ? LARGE_BATCH_OPERATION_COUNT : BATCH_OPERATION_COUNT) ||
         open_batch->data_size >= BATCH_BYTES;
}

static void submit_open_batch(void) {
  pthread_mutex_lock(&mutex);
  *(oldest == NULL ? &oldest : &newest->next) = open_batch;
  newest = open_batch;
  if (next_unclaimed == NULL) next_unclaimed = open_batch;
  pthread_mutex_unlock(&mutex);
  queued_count++;
  /* A batch that is not full is the end of the input for now, and this thread is free to run it. */
  if (is_open_batch_full()) {
    if (worker_count < max_worker_count && (worker_count < SMALL_JOB_WORKER_COUNT || is_large_job())) start_worker();
    pthread_cond_signal(&batch_submitted);
  }
  open_batch = NULL;
}

/* Runs a batch or waits for the oldest, and moves finished replies on. False if there is no batch. */
bool advance_batches(void) {
  if (open_batch != NULL) submit_open_batch();
  if (oldest == NULL) return false;
  pthread_mutex_lock(&mutex);
  if (!oldest->is_done && next_unclaimed != NULL) {
    run_next_batch();
  } else if (!oldest->is_done) {
    pthread_cond_wait(&batch_done, &mutex);
  }
  while (oldest != NULL && oldest->is_done) {
    struct batch *batch = oldest;
    oldest = batch->next;
    append_bytes(&pending_replies, batch->replies.bytes, batch->replies.size);
    free_buffer(&batch->replies);
    free(batch);
    queued_count--;
  }
  pthread_mutex_unlock(&mutex);
  return true;
}

/* Takes ownership of the operation. */
void add_to_batch(struct operation *operation) {
  if (max_worker_count < 0) {
    cpu_set_t processors;
    int count = sched_getaffinity(0, sizeof processors, &processors) == 0 ? CPU_COUNT(&processors) : 1;
    max_worker_count = count > MAX_WORKER_COUNT ? MAX_WORKER_COUNT : count - 1;
  }
  if (max_worker_count == 0) {
    run_batched(operation, &pending_replies);
    return;
  }
  if (open_batch == NULL) {
    open_batch = allocate_memory(sizeof *open_batch);
    *open_batch = (struct batch){.end = &open_batch->first};
  }
  *open_batch->end = operation;
  open_batch->end = &operation->next;
  open_batch->data_size += operation->header.data_size;
  open_batch->operation_count++;
  batched_count++;
  if (is_open_batch_full()) {
    submit_open_batch();
    while (queued_count > MAX_QUEUED_BATCH_COUNT) advance_batches();
  }
}

void finish_batches(void) {
  while (advance_batches()) continue;
  close_cursors();
}
