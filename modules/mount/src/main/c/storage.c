/*
 * The jobs' files, in three directories that only root can enter:
 *
 *   jobs/WATCH   the upper and work directories of a mount, named by its inotify watch
 *   trash/       what is being removed
 *   saved/       the mounts that a reboot or the helper's end interrupted, which may hold edits. A
 *                name is the record's saved_path, a plus sign and a unique suffix
 */
#define _GNU_SOURCE
#include "helper.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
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

/* Gives `name` a unique path that starts with `prefix`. */
static bool move_entry(int parent, const char *name, const char *prefix) {
  static unsigned counter;
  char path[2 * JOB_PATH_BYTES];
  snprintf(path, sizeof path, "%s%lld-%d-%u", prefix, (long long)time(NULL), getpid(), counter++);
  return renameat(parent, name, AT_FDCWD, path) == 0;
}

int open_child(int parent, const char *name) { return openat(parent, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC); }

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

void discard_entry(int parent, const char *name) { move_entry(parent, name, "trash/"); }

/* A symlink is metadata, so it is durable once any later sync of the job's has committed the journal. */
int write_job_record(int job_directory, const struct job_record *record) {
  char text[sizeof *record];
  char *end = text + sprintf(text, "%s %s", record->saved_path, record->boot_id);
  for (int index = 0; index < MAX_LAYER_COUNT && record->layers[index][0] != '\0'; index++) {
    end += sprintf(end, " %s", record->layers[index]);
  }
  unlinkat(job_directory, "record.tmp", 0);
  return symlinkat(text, job_directory, "record.tmp") != 0 ? -1 : renameat(job_directory, "record.tmp", job_directory, "record");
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

/* With ends_mount, a mount of this boot is known to have ended, and can be resumed at once. */
static void save_job(int parent, const char *name, bool ends_mount) {
  struct job_record record;
  char prefix[JOB_PATH_BYTES + 1] = "saved/";
  int directory = open_child(parent, name);
  if (read_job_record(directory, &record)) {
    snprintf(prefix, sizeof prefix, "%s+", record.saved_path);
    strcpy(record.boot_id, "ended");
    if (ends_mount) write_job_record(directory, &record);
  }
  move_entry(parent, name, prefix);
  close(directory);
}

void save_jobs(void) {
  DIR *listing = open_listing(AT_FDCWD, "jobs");
  for (const char *name; (name = read_name(listing)) != NULL;) save_job(dirfd(listing), name, false);
  close_listing(listing);
}

/* Follows the end of the overlay whose files are at `path`. */
void release_job(const char *path) {
  char mark_path[2 * JOB_PATH_BYTES];
  struct stat status;
  snprintf(mark_path, sizeof mark_path, "%s/upper/.piton/" UNREPORTED_MARK, path);
  if (lstat(mark_path, &status) == 0) {
    save_job(AT_FDCWD, path, true);
  } else {
    discard_entry(AT_FDCWD, path);
  }
}

static bool is_saved_as(const char *name, const char *saved_path) {
  const char *prefix = saved_path + strlen("saved/");
  size_t length = strlen(prefix);
  return strncmp(name, prefix, length) == 0 && (name[length] == '\0' || name[length] == '+');
}

static bool has_written_files(int job_directory) {
  DIR *listing = open_listing(job_directory, "upper");
  const char *name;
  while ((name = read_name(listing)) != NULL && strcmp(name, ".piton") == 0) continue;
  close_listing(listing);
  return name != NULL;
}

/*
 * Stores the path of the mount to resume, and returns whether it could be another job's. With
 * marks_ambiguous, each mount with written files stays ambiguous even once it is the only one.
 */
static bool find_saved_job(const char *saved_path, const char *legacy_path, bool marks_ambiguous, char path[static JOB_PATH_BYTES]) {
  int written_count = 0;
  bool has_mark = false;
  path[0] = '\0';
  DIR *listing = open_listing(AT_FDCWD, "saved");
  for (const char *name; (name = read_name(listing)) != NULL;) {
    if (!is_saved_as(name, saved_path) && !is_saved_as(name, legacy_path)) continue;
    struct job_record record;
    int directory = open_child(dirfd(listing), name);
    if (!read_job_record(directory, &record) || strcmp(record.boot_id, boot_id) == 0) {
      /* A mount of this boot may still be in use. The new one supersedes it, so no later boot resumes it. */
      move_entry(dirfd(listing), name, "saved/");
    } else if (has_written_files(directory)) {
      bool is_marked = strcmp(record.boot_id, "ambiguous") == 0;
      if (is_marked || !has_mark) snprintf(path, JOB_PATH_BYTES, "saved/%.150s", name);
      has_mark |= is_marked;
      written_count++;
      strcpy(record.boot_id, "ambiguous");
      if (marks_ambiguous && !is_marked) write_job_record(directory, &record);
    } else if (written_count == 0) {
      snprintf(path, JOB_PATH_BYTES, "saved/%.150s", name);
    }
    close(directory);
  }
  close_listing(listing);
  return has_mark || written_count > 1;
}

/* Returns the locked directory of the mount to resume, with its path and its record. */
int lock_saved_job(const char *saved_path, const char *legacy_path, char path[static JOB_PATH_BYTES], struct job_record *record) {
  while (!find_saved_job(saved_path, legacy_path, false, path)) {
    if (path[0] == '\0') return SAVED_JOB_ABSENT;
    /* The holder of the lock either fails, or moves the directory to jobs/. */
    int directory = open_child(AT_FDCWD, path);
    if (flock(directory, LOCK_EX) == 0 && access(path, F_OK) == 0 && read_job_record(directory, record)) return directory;
    close(directory);
  }
  /* Containers can each have a mount on one directory, and nothing tells them apart. Each mount causes one refusal. */
  char prefix[JOB_PATH_BYTES + sizeof "-unclaimed-"];
  snprintf(prefix, sizeof prefix, "%s-unclaimed-", saved_path);
  find_saved_job(saved_path, legacy_path, true, path);
  move_entry(AT_FDCWD, path, prefix);
  return SAVED_JOB_AMBIGUOUS;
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
  if (depth == MAX_REMOVAL_DEPTH) return move_entry(parent, name, "trash/");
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
