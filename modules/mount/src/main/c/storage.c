/*
 * The jobs' files, in three directories that only root can enter:
 *
 *   jobs/WATCH   the upper and work directories of a mount, named by its inotify watch
 *   trash/       what is being removed
 *   saved/       the mounts that a reboot or the helper's end interrupted, which may hold edits
 */
#define _GNU_SOURCE
#include "helper.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { SAVED_SECONDS = 7 * 24 * 60 * 60 };

static DIR *open_listing(int parent, const char *name) {
  int directory = openat(parent, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  return directory < 0 ? NULL : fdopendir(directory);
}

static const char *read_name(DIR *listing) {
  for (struct dirent *entry; listing != NULL && (entry = readdir(listing)) != NULL;) {
    if (strcmp(entry->d_name, ".") != 0 && strcmp(entry->d_name, "..") != 0) return entry->d_name;
  }
  return NULL;
}

static void close_listing(DIR *listing) {
  if (listing != NULL) closedir(listing);
}

/* Gives `name` a unique name in `destination`. */
static bool move_entry(int parent, const char *name, const char *destination) {
  static unsigned counter;
  char path[JOB_PATH_BYTES];
  snprintf(path, sizeof path, "%s/%lld-%d-%u", destination, (long long)time(NULL), getpid(), counter++);
  return renameat(parent, name, AT_FDCWD, path) == 0;
}

bool prepare_storage(void) {
  static const char *const NAMES[] = {"jobs", "trash", "saved"};
  for (size_t index = 0; index < sizeof NAMES / sizeof *NAMES; index++) {
    if (mkdir(NAMES[index], 0700) != 0 && errno != EEXIST) return false;
  }
  save_jobs();
  return true;
}

void format_job_path(char path[static JOB_PATH_BYTES], int watch) { snprintf(path, JOB_PATH_BYTES, "jobs/%d", watch); }

void format_new_job_path(char path[static JOB_PATH_BYTES], pid_t worker) {
  snprintf(path, JOB_PATH_BYTES, "jobs/new-%d", worker);
}

int count_jobs(void) {
  DIR *listing = open_listing(AT_FDCWD, "jobs");
  int job_count = 0;
  while (read_name(listing) != NULL) job_count++;
  close_listing(listing);
  return job_count;
}

bool is_empty_directory(int directory) {
  DIR *listing = open_listing(directory, ".");
  errno = 0;
  bool is_empty = listing != NULL && read_name(listing) == NULL && errno == 0;
  close_listing(listing);
  return is_empty;
}

void discard_entry(int parent, const char *name) { move_entry(parent, name, "trash"); }

/* A symlink is metadata, so it is durable once any later sync of the job's has committed the journal. */
int write_job_record(int job_directory, const struct job_record *record) {
  char text[sizeof *record];
  char *end = text + sprintf(text, "%s %s", record->saved_path, record->boot_id);
  for (int index = 0; index < MAX_LAYER_COUNT && record->layers[index][0] != '\0'; index++) {
    end += sprintf(end, " %s", record->layers[index]);
  }
  unlinkat(job_directory, "record", 0);
  return symlinkat(text, job_directory, "record");
}

bool read_job_record(int job_directory, struct job_record *record) {
  char text[sizeof *record] = "";
  *record = (struct job_record){0};
  int offset = 0, length;
  if (readlinkat(job_directory, "record", text, sizeof text - 1) <= 0 ||
      sscanf(text, "%95s %36s%n", record->saved_path, record->boot_id, &offset) != 2) {
    return false;
  }
  for (int index = 0; index < MAX_LAYER_COUNT && sscanf(text + offset, "%159s%n", record->layers[index], &length) == 1; index++) {
    offset += length;
  }
  return true;
}

void save_jobs(void) {
  DIR *listing = open_listing(AT_FDCWD, "jobs");
  for (const char *name; (name = read_name(listing)) != NULL;) {
    struct job_record record;
    int directory = openat(dirfd(listing), name, O_PATH | O_CLOEXEC);
    /* Containers can each have a mount on one directory. */
    if (!read_job_record(directory, &record) || renameat2(dirfd(listing), name, AT_FDCWD, record.saved_path, RENAME_NOREPLACE) != 0) {
      move_entry(dirfd(listing), name, "saved");
    }
    close(directory);
  }
  close_listing(listing);
}

void expire_saved_jobs(void) {
  DIR *listing = open_listing(AT_FDCWD, "saved");
  for (const char *name; (name = read_name(listing)) != NULL;) {
    /* The rename to saved/ has set this time. */
    struct stat status;
    if (fstatat(dirfd(listing), name, &status, AT_SYMLINK_NOFOLLOW) == 0 && time(NULL) - status.st_ctime > SAVED_SECONDS) {
      discard_entry(dirfd(listing), name);
    }
  }
  close_listing(listing);
}

/* A job chooses the depth of its tree, so what lies deeper than this moves to the top of the trash. */
enum { MAX_REMOVAL_DEPTH = 64 };

/* Returns whether anything was removed or moved. It follows no symlink. */
static bool remove_entry(int parent, const char *name, int depth) {
  if (unlinkat(parent, name, 0) == 0) return true;
  if (errno != EISDIR) return false;
  if (depth == MAX_REMOVAL_DEPTH) return move_entry(parent, name, "trash");
  DIR *listing = open_listing(parent, name);
  bool has_progress = false;
  for (const char *child; (child = read_name(listing)) != NULL;) has_progress |= remove_entry(dirfd(listing), child, depth + 1);
  close_listing(listing);
  return unlinkat(parent, name, AT_REMOVEDIR) == 0 || has_progress;
}

void empty_trash(void) {
  for (bool has_progress = true; has_progress;) {
    has_progress = false;
    DIR *listing = open_listing(AT_FDCWD, "trash");
    for (const char *name; (name = read_name(listing)) != NULL;) has_progress |= remove_entry(dirfd(listing), name, 0);
    close_listing(listing);
  }
}
