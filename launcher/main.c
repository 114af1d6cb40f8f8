#define _GNU_SOURCE
#include "launcher.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

/* Short client commands. The others own their process: they start children or run for long. */
static const char *const DAEMON_COMMANDS[] = {"checkout", "cat",  "blame",  "ls",     "log",
                                              "show",     "grep", "diff",   "watch",  "status",
                                              "commit",   "land", "update", "rebase", "revert",
                                              "add",      "discard", "drafts", "abandon", "refs",
                                              "tag",      "branch",  "cherry-pick"};

/* Paths whose meaning depends on the process that opens them. */
static const char *const PROCESS_PATHS[] = {"/dev/fd/", "/dev/std", "/dev/tty", "/proc/"};

/* The second attempt covers a daemon that exited, being idle, as the first one connected. */
enum { MAX_DAEMON_ATTEMPTS = 2 };

/* Stores the distribution's root: this executable is HOME/bin/piton. */
static bool find_home(const char *program_name, char home[static PATH_MAX]) {
  ssize_t length = readlink("/proc/self/exe", home, PATH_MAX - 1);
  if (length > 0) {
    home[length] = '\0';
  } else if (realpath(program_name, home) == NULL) {
    return false;
  }
  for (int level = 0; level < 2; level++) {
    char *separator = strrchr(home, '/');
    if (separator == NULL) return false;
    *separator = '\0';
  }
  return true;
}

/* A copy of this program in /tmp/x must not run what another user put in /tmp/libexec. */
static bool is_part_of_distribution(const char *path) {
  struct stat file, program;
  return stat(path, &file) == 0 &&
         (file.st_uid == 0 || file.st_uid == geteuid() ||
          (stat("/proc/self/exe", &program) == 0 && file.st_uid == program.st_uid));
}

bool is_listed(const char *name, const char *const *names, size_t name_count) {
  for (size_t index = 0; index < name_count; index++) {
    if (strcmp(name, names[index]) == 0) return true;
  }
  return false;
}

static bool names_process_path(const char *argument) {
  const char *value = argument[0] == '-' ? strchr(argument, '/') : argument;
  for (size_t index = 0; value != NULL && index < LENGTH(PROCESS_PATHS); index++) {
    if (strncmp(value, PROCESS_PATHS[index], strlen(PROCESS_PATHS[index])) == 0) return true;
  }
  return false;
}

static bool needs_own_jvm(char **arguments) {
  const char *setting = getenv("PITON_DAEMON");
  return arguments[0] == NULL || (setting != NULL && (strcasecmp(setting, "off") == 0 || strcmp(setting, "0") == 0));
}

/* The value of -F - in any spelling, such as -aF- or --file=-. */
static bool names_standard_input(const char *argument) {
  return argument[0] == '-' && argument[strlen(argument) - 1] == '-' && strcmp(argument, "--") != 0;
}

static bool can_use_daemon(char **arguments) {
  if (!is_listed(arguments[0], DAEMON_COMMANDS, LENGTH(DAEMON_COMMANDS))) return false;
  for (char **argument = arguments; *argument != NULL; argument++) {
    if (names_process_path(*argument) || names_standard_input(*argument)) return false;
  }
  const char *ca_file = getenv("PITON_CA_FILE");
  return ca_file == NULL || !names_process_path(ca_file);
}

static bool names_working_directory_link(const char *argument) {
  return argument != NULL && names_process_path(argument) && strstr(argument, "/cwd") != NULL;
}

/* Such a command needs only the path of the working directory, as in the daemon. */
static bool can_start_in_root(char **arguments) {
  if (arguments[0] == NULL || !is_listed(arguments[0], DAEMON_COMMANDS, LENGTH(DAEMON_COMMANDS))) return false;
  for (char **argument = arguments; *argument != NULL; argument++) {
    if (names_working_directory_link(*argument)) return false;
  }
  const char *url = getenv("PITON_URL");
  return !names_working_directory_link(getenv("PITON_CA_FILE")) && (url == NULL || strstr(url, "/cwd/") == NULL);
}

/* Java reaches the working directory by its path, which a later mount can lead elsewhere. A substitute is on the same mount. */
static bool names_other_directory(const char *working_directory) {
  struct stat actual, named;
  return stat(".", &actual) == 0 && stat(working_directory, &named) == 0 &&
         (actual.st_dev != named.st_dev || actual.st_ino != named.st_ino) &&
         (read_mount_id(".") < 0 || read_mount_id(".") != read_mount_id(working_directory));
}

static int run_in_daemon(const char *java_script, uint64_t key, char **arguments, const char *working_directory) {
  int exit_code = COMMAND_NOT_STARTED;
  for (int attempt = 0; exit_code == COMMAND_NOT_STARTED && attempt < MAX_DAEMON_ATTEMPTS; attempt++) {
    int connection = connect_to_daemon(java_script, key);
    if (connection < 0) break;
    exit_code = relay_command(connection, key, arguments, working_directory);
  }
  return exit_code;
}

/* Never returns EXIT_UNAVAILABLE, which promises an unchanged directory. */
static int repeat_checkout(const char *java_script, uint64_t key, char **arguments, const char *working_directory) {
  restore_original_root();
  int exit_code = run_in_daemon(java_script, key, arguments, working_directory);
  if (exit_code >= 0 && exit_code != EXIT_UNAVAILABLE) return exit_code;
  fputs("piton: the daemon exited while the checkout changed its directory; run the checkout again\n", stderr);
  return EXIT_ERROR;
}

/* Java decodes other bytes as U+FFFD, which would select another file or match other text. */
static bool is_utf8(const char *text) {
  static const uint32_t MIN_CODE_POINTS[] = {0, 0x80, 0x800, 0x10000};
  for (const unsigned char *next = (const unsigned char *)text; *next != '\0';) {
    unsigned char first = *next++;
    if (first < 0x80) continue;
    if (first < 0xc0 || first >= 0xf8) return false;
    int continuation_count = first < 0xe0 ? 1 : first < 0xf0 ? 2 : 3;
    uint32_t code_point = first & (0x3fu >> continuation_count);
    for (int index = 0; index < continuation_count; index++) {
      if ((*next & 0xc0) != 0x80) return false;
      code_point = code_point << 6 | (*next++ & 0x3fu);
    }
    bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
    if (code_point < MIN_CODE_POINTS[continuation_count] || code_point > 0x10ffff || is_surrogate) return false;
  }
  return true;
}

/* Otherwise a socket or a jar could get the number of a closed standard stream. */
static void open_closed_standard_streams(void) {
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; descriptor++) {
    if (fcntl(descriptor, F_GETFD) < 0 && open("/dev/null", O_RDWR) < 0) exit(1);
  }
}

int main(int argument_count, char **arguments) {
  if (argument_count < 1) return EXIT_ERROR;
  if (strcmp(basename(arguments[0]), "git-remote-piton") == 0) return run_git_remote(arguments + 1);
  char home[PATH_MAX];
  char java_script[PATH_MAX + sizeof "/libexec/piton-java"] = "";
  if (find_home(arguments[0], home)) strcpy(stpcpy(java_script, home), "/libexec/piton-java");
  bool has_jvm = is_part_of_distribution(java_script);
  open_closed_standard_streams();
  unsetenv(PINNED_MAIN_VARIABLE);
  for (int index = 1; index < argument_count; index++) {
    if (!is_utf8(arguments[index])) {
      fprintf(stderr, "piton: argument %d is not UTF-8 text, or its file is not named in UTF-8\n", index);
      return EXIT_ERROR;
    }
  }

  char working_directory[PATH_MAX];
  bool has_working_directory = restore_working_directory(working_directory);
  if (!has_working_directory && errno == ENOENT) {
    fputs("piton: the working directory was deleted; change to one that exists\n", stderr);
    return EXIT_ERROR;
  }

  bool is_shared = has_working_directory && (!needs_own_jvm(arguments + 1) || is_mount_command(arguments[1]));
  int exit_code = is_shared ? run_on_host(arguments + 1, working_directory, has_jvm) : COMMAND_NOT_STARTED;
  if (exit_code != COMMAND_NOT_STARTED) return exit_code;
  if (!has_jvm && is_mount_command(arguments[1])) {
    fputs("piton: mounts are unavailable: they need unix:///PATH of a host cache in PITON_URL, and PITON_TOKEN;\n"
          "piton checkout needs no mount\n", stderr);
    return EXIT_ERROR;
  }
  if (!has_jvm) {
    fputs("piton: this command needs the whole distribution. By itself, this program runs checkout and the read\n"
          "commands, with PITON_URL set to unix:///PATH of a host cache and with PITON_TOKEN set.\n",
          stderr);
    return EXIT_USAGE;
  }
  if (has_working_directory && names_other_directory(working_directory)) {
    fputs("piton: the working directory is hidden by a mount; change to it again\n", stderr);
    return EXIT_ERROR;
  }

  uint64_t key;
  if (is_shared && can_use_daemon(arguments + 1) && compute_daemon_key(home, &key)) {
    exit_code = run_in_daemon(java_script, key, arguments + 1, working_directory);
    if (exit_code == PUBLICATION_INTERRUPTED) return repeat_checkout(java_script, key, arguments + 1, working_directory);
    if (exit_code != COMMAND_NOT_STARTED) return exit_code;
  }
  if (has_working_directory) setenv("PITON_WORKING_DIRECTORY", working_directory, true);
  /* A JVM cannot start in a directory that an exchange deletes. */
  bool needs_only_path = has_working_directory && can_start_in_root(arguments + 1);
  if (!needs_only_path || chdir("/") == 0) execv(java_script, arguments);
  fprintf(stderr, "piton: cannot run %s: %m\n", java_script);
  return 1;
}
