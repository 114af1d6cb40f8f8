/*
 * piton-container [PATH...] -- COMMAND [ARGUMENT...]
 *
 * Runs COMMAND as process 1 of new mount and PID namespaces, with an empty /tmp and /dev/shm. Each
 * PATH stays visible even if it is under one of those. Without CAP_SYS_ADMIN it also creates a user
 * namespace that maps only the caller's ids. The kernel kills whatever COMMAND leaves running.
 *
 * This process creates the mount namespace and leaves it last, so its own CPU time is the cost of
 * the container, apart from the mount of /proc.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <sched.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

enum { EXIT_SETUP_FAILED = 125, MAX_SHARED_PATH_COUNT = 16 };

static const char *const PRIVATE_DIRECTORIES[] = {"/tmp", "/dev/shm", NULL};

static void check_call(bool succeeded, const char *operation, const char *path) {
  if (succeeded) return;
  dprintf(STDERR_FILENO, "piton-container: cannot %s %s: %m\n", operation, path);
  _exit(EXIT_SETUP_FAILED);
}

static void write_file(const char *path, const char *text) {
  int descriptor = open(path, O_WRONLY | O_CLOEXEC);
  check_call(descriptor >= 0 && write(descriptor, text, strlen(text)) >= 0, "write", path);
  close(descriptor);
}

static void map_own_id(const char *map_path, unsigned id) {
  char line[32];
  snprintf(line, sizeof line, "%u %u 1", id, id);
  write_file(map_path, line);
}

static void create_namespaces(void) {
  if (unshare(CLONE_NEWNS | CLONE_NEWPID) != 0) {
    uid_t user_id = geteuid();
    gid_t group_id = getegid();
    check_call(unshare(CLONE_NEWUSER | CLONE_NEWNS | CLONE_NEWPID) == 0, "create", "a user namespace");
    write_file("/proc/self/setgroups", "deny");
    map_own_id("/proc/self/uid_map", user_id);
    map_own_id("/proc/self/gid_map", group_id);
  }
  check_call(mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL) == 0, "stop mount propagation under", "/");
}

static bool is_under_private_directory(const char *path) {
  for (const char *const *directory = PRIVATE_DIRECTORIES; *directory != NULL; directory++) {
    size_t length = strlen(*directory);
    if (strncmp(path, *directory, length) == 0 && path[length] == '/') return true;
  }
  return false;
}

/* Mounts the file or directory of `descriptor` at `path`, creating the mount point. */
static void bind_path(int descriptor, char *path) {
  for (char *separator = path; (separator = strchr(separator + 1, '/')) != NULL;) {
    *separator = '\0';
    mkdir(path, 0755);
    *separator = '/';
  }
  struct stat status;
  check_call(fstat(descriptor, &status) == 0, "stat", path);
  int result = S_ISDIR(status.st_mode) ? mkdir(path, 0755) : mknod(path, S_IFREG | 0644, 0);
  check_call(result == 0 || errno == EEXIST, "create", path);
  char source[32];
  snprintf(source, sizeof source, "/proc/self/fd/%d", descriptor);
  check_call(mount(source, path, NULL, MS_BIND | MS_REC, NULL) == 0, "bind", path);
}

static void mount_private_directories(char **shared_paths, int shared_count) {
  /* An absent path is skipped: the socket of a node that is down is absent outside too. */
  int descriptors[MAX_SHARED_PATH_COUNT];
  for (int index = 0; index < shared_count; index++) {
    const char *path = shared_paths[index];
    descriptors[index] = is_under_private_directory(path) ? open(path, O_PATH | O_CLOEXEC) : -1;
  }
  for (const char *const *directory = PRIVATE_DIRECTORIES; *directory != NULL; directory++) {
    int result = mount("tmpfs", *directory, "tmpfs", MS_NOSUID | MS_NODEV, NULL);
    check_call(result == 0 || errno == ENOENT, "mount", *directory);
  }
  for (int index = 0; index < shared_count; index++) {
    if (descriptors[index] >= 0) bind_path(descriptors[index], shared_paths[index]);
  }
}

static int run_command(char **command) {
  pid_t child = vfork();
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    check_call(mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, NULL) == 0, "mount", "/proc");
    execvp(command[0], command);
    check_call(false, "run", command[0]);
  }
  int status;
  check_call(child > 0 && waitpid(child, &status, 0) == child, "start", command[0]);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

int main(int argument_count, char **arguments) {
  int separator_index = 1;
  while (separator_index < argument_count && strcmp(arguments[separator_index], "--") != 0) separator_index++;
  if (separator_index + 1 >= argument_count || separator_index - 1 > MAX_SHARED_PATH_COUNT) {
    fputs("usage: piton-container [PATH...] -- COMMAND [ARGUMENT...]\n", stderr);
    return EXIT_SETUP_FAILED;
  }
  char working_directory[PATH_MAX];
  check_call(getcwd(working_directory, sizeof working_directory) != NULL, "resolve", "the working directory");
  create_namespaces();
  mount_private_directories(arguments + 1, separator_index - 1);
  /* The inherited working directory would lead to the old /tmp through "..". */
  check_call(chdir(working_directory) == 0, "enter", working_directory);
  return run_command(arguments + separator_index + 1);
}
