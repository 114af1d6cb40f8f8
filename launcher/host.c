/*
 * Has the machine's host cache run a read or a checkout, so that no JVM starts. Every effect of the
 * command happens in this process, with its user, its namespaces and its limits.
 */
#define _GNU_SOURCE
#include "protocol.h"

#include <ctype.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <malloc.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

/* As HostedCommands.java lists them. */
static const char *const HOSTED_COMMANDS[] = {"checkout", "cat", "blame", "ls", "log", "show", "grep", "diff", "mount", "unmount"};

enum { CONNECTION_LOST = -2, HOST_UNAVAILABLE = -3, CHANGESET_ID_LENGTH = 64, MAX_RETAINED_HEAP_BYTES = 16 << 20 };

enum { RESTART_POLL_MICROSECONDS = 100000, RESTART_TIMEOUT_SECONDS = 45 };

/* Tell the host that this launcher has COMPARE_DIRECTORY and LIST_MOUNT_POINTS. That of 0.6.0 sets bit 16 instead. */
enum { FLAG_CAN_COMPARE = 32, FLAG_CAN_LIST_MOUNT_POINTS = 64 };

static struct {
  const char *url, *token, *working_directory;
  char **arguments;
  bool is_checkout, has_target;
  /* The host may drop a job whose reader stalls. It then runs again at the same one or two tips, and must repeat what was printed. */
  char pinned_main[2 * (1 + CHANGESET_ID_LENGTH) + 1];
  struct checksum printed;
  /* Why the host did not run the command, and the exit code if nothing else can. */
  struct buffer reason;
  int failure_exit_code;
  /* Whether the last attempt found the host stopped or stopping. */
  bool is_host_stopped;
} job;

static void append_string(struct buffer *buffer, const char *text) {
  append_bytes(buffer, text == NULL ? "" : text, (text == NULL ? 0 : strlen(text)) + 1);
}

static void set_failure(int exit_code, const char *first, const char *second) {
  job.failure_exit_code = exit_code;
  job.reason.size = 0;
  append_bytes(&job.reason, first, strlen(first));
  append_bytes(&job.reason, second, strlen(second));
}

/* Returns a copy of the text before any of separators, without white space around it. */
char *copy_field(const char *text, const char *separators) {
  if (text == NULL) text = "";
  while (isspace((unsigned char)*text)) text++;
  size_t length = strcspn(text, separators);
  while (length > 0 && isspace((unsigned char)text[length - 1])) length--;
  char *value = allocate_memory(length + 1);
  *(char *)mempcpy(value, text, length) = '\0';
  return value;
}

static void encode_request(void) {
  struct target target = {0};
  char boot_id[64] = "", numbers[32];
  if (job.has_target) {
    open_target(job.arguments, job.working_directory, &target);
    int file = open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC);
    if (file >= 0 && read(file, boot_id, sizeof boot_id - 1) < 0) boot_id[0] = '\0';
    close(file);
  }
  int flags = isatty(STDOUT_FILENO) | isatty(STDERR_FILENO) << 1 | target.has_parent << 2 | target.is_absent << 3 |
              FLAG_CAN_COMPARE | FLAG_CAN_LIST_MOUNT_POINTS;
  snprintf(numbers, sizeof numbers, "%u", geteuid());
  size_t start = begin_reply(&pending_replies);
  const char *fields[] = {numbers,     boot_id,         job.pinned_main, getenv("PITON_DEBUG"), job.working_directory,
                          target.argument, target.path};
  for (size_t index = 0; index < LENGTH(fields); index++) append_string(&pending_replies, fields[index]);
  for (char **argument = job.arguments; *argument != NULL; argument++) append_string(&pending_replies, *argument);
  end_reply(&pending_replies, start, flags);
}

static struct operation *receive_operation(void) {
  struct operation_header header;
  if (!receive_body(&header, sizeof header) || header.data_size > MAX_DATA_BYTES) return NULL;
  struct operation *operation = allocate_memory(sizeof *operation + header.name_size + header.data_size + 2);
  char *name = (char *)(operation + 1), *data = name + header.name_size + 1;
  *operation = (struct operation){NULL, header, name, data};
  name[header.name_size] = data[header.data_size] = '\0';
  if (receive_body(name, header.name_size) && receive_body(data, header.data_size)) return operation;
  free(operation);
  return NULL;
}

static int report_changed_output(void) {
  fputs("piton: the connection to the host cache was lost, and the output has changed since; what was printed is incomplete\n", stderr);
  return EXIT_UNAVAILABLE;
}

/* Prints what follows the output of the earlier attempts. `output` covers that of this one. Returns as handle_operation. */
static int print_output(const char *bytes, size_t size, struct checksum *output) {
  uint64_t missing_size = job.printed.size - output->size;
  size_t repeated_size = missing_size < size ? (size_t)missing_size : size;
  update_checksum(output, bytes, repeated_size);
  if (output->size < job.printed.size) return CONNECTION_LOST;
  if (!are_checksums_equal(output, &job.printed)) return report_changed_output();
  update_checksum(output, bytes + repeated_size, size - repeated_size);
  job.printed = *output;
  if (write_output(STDOUT_FILENO, bytes + repeated_size, size - repeated_size)) return CONNECTION_LOST;
  fprintf(stderr, "piton: cannot write to standard output: %m\n");
  return EXIT_ERROR;
}

/* Returns the exit code if the operation ends the command, and otherwise CONNECTION_LOST. */
static int handle_operation(const struct operation *operation, struct checksum *output) {
  size_t size = operation->header.data_size;
  switch (operation->header.code) {
    case EXIT:
      return operation->header.value == 0 && output->size < job.printed.size ? report_changed_output() : operation->header.value & 0xff;
    case DECLINE: set_failure(EXIT_ERROR, operation->data, ", which needs the whole distribution"); return COMMAND_NOT_STARTED;
    case PIN_MAIN: snprintf(job.pinned_main, sizeof job.pinned_main, "%s", operation->data); break;
    case WRITE_STDERR: write_output(STDERR_FILENO, operation->data, size); break;
    case WRITE_STDOUT: return print_output(operation->data, size, output);
    default: run_operation(operation);
  }
  return CONNECTION_LOST;
}

static int serve_operations(void) {
  int result = CONNECTION_LOST;
  struct checksum output = {0};
  for (struct operation *operation; result == CONNECTION_LOST && (operation = receive_operation()) != NULL;) {
    if (operation->header.flags & FLAG_BATCH) {
      add_to_batch(operation);
    } else {
      finish_batches();
      result = handle_operation(operation, &output);
      /* Closing before the end of the response would make the host log the job as aborted. */
      if (operation->header.code == EXIT) receive_body(&(char){0}, 1);
      free(operation);
    }
  }
  return result;
}

static bool asks_for_help(char **arguments) {
  for (char **argument = arguments; *argument != NULL && strcmp(*argument, "--") != 0; argument++) {
    if (strcmp(*argument, "--help") == 0 || strcmp(*argument, "-h") == 0) return true;
  }
  return false;
}

static int run_attempt(void) {
  encode_request();
  int result = COMMAND_NOT_STARTED;
  bool is_shutting_down = false;
  int status = open_exchange(job.url + strlen("unix://"), job.token, job.arguments[0], job.has_target);
  /* The previous attempt may have ended between two exchanges. */
  if (status == 200 && job.is_checkout) restore_original_root();
  if (status == STATUS_UNREACHABLE) {
    /* A JVM for each job would only learn the same, and take the processor from a host that is starting. */
    set_failure(EXIT_UNAVAILABLE, "no response from the host cache: ", strerror(errno));
    if (!asks_for_help(job.arguments)) result = HOST_UNAVAILABLE;
  } else if (status == 404) {
    set_failure(EXIT_ERROR, "PITON_URL is not a host cache of this version",
                is_mount_command(job.arguments[0]) ? ", so mounts are unavailable; piton checkout needs none" : "");
  } else if (status != 200 && status != STATUS_LOST) {
    set_failure(status == 429 || status == 503 ? EXIT_UNAVAILABLE : EXIT_ERROR, "", "");
    struct buffer error_reason = {0};
    read_error(&job.reason, &error_reason);
    is_shutting_down = strcmp(error_reason.bytes, "shutting_down") == 0;
    free_buffer(&error_reason);
    /* A JVM would add to an overload. After another error, it may not need the host at all. */
    if (job.failure_exit_code == EXIT_UNAVAILABLE) result = HOST_UNAVAILABLE;
  } else if ((result = status == 200 ? serve_operations() : CONNECTION_LOST) == CONNECTION_LOST) {
    set_failure(EXIT_UNAVAILABLE, "no response from the host cache: ", has_timed_out() ? "timed out" : "connection closed");
    if (has_timed_out()) result = HOST_UNAVAILABLE;
  }
  job.is_host_stopped = status == STATUS_UNREACHABLE || result == CONNECTION_LOST || is_shutting_down;
  finish_batches();
  close_exchange();
  release_target();
  if (received_signal) exit_by_signal(received_signal);
  return result;
}

static bool is_in_workspace(const char *working_directory) {
  char path[PATH_MAX + sizeof "/.piton"];
  struct stat status;
  for (char *end = stpcpy(path, working_directory); end != NULL && end > path; end = strrchr(path, '/')) {
    strcpy(end, "/.piton");
    if (stat(path, &status) == 0 && S_ISDIR(status.st_mode)) return true;
    *end = '\0';
  }
  return false;
}

/* Returns whether HEAD is a revision in argument, such as --rev=HEAD~2, main..HEAD or main.. */
static bool names_head(const char *argument) {
  size_t length = strlen(argument);
  if (length > 2 && (strcmp(argument + length - 2, "..") == 0 || (strncmp(argument, "..", 2) == 0 && argument[2] != '/'))) return true;
  for (const char *name = argument; (name = strstr(name, "HEAD")) != NULL; name++) {
    const char *end = name + strlen("HEAD");
    if ((name == argument || strchr("=.", name[-1]) != NULL) && (strchr("~^:", *end) != NULL || strncmp(end, "..", 2) == 0)) return true;
  }
  return false;
}

enum workspace_use { NO_WORKSPACE, SEARCHES_EDITS, NAMES_BASE };

/* Returns what the command would read of the workspace around it, which a host cannot. */
static enum workspace_use find_workspace_use(char **arguments, const char *working_directory) {
  bool searches_edits = strcmp(arguments[0], "grep") == 0;
  bool has_head = false;
  for (char **argument = arguments + 1; *argument != NULL && strcmp(*argument, "--") != 0; argument++) {
    has_head |= names_head(*argument);
    if (strcmp(*argument, "-e") == 0 && argument[1] != NULL) argument++;
    else if (strcmp(*argument, "--rev") == 0 || strncmp(*argument, "--rev=", strlen("--rev=")) == 0) searches_edits = false;
  }
  if (!(searches_edits || has_head) || !is_in_workspace(working_directory)) return NO_WORKSPACE;
  return has_head ? NAMES_BASE : SEARCHES_EDITS;
}

static bool is_hosted(char **arguments) {
  /* Without --from, diff compares a workspace's files. */
  bool has_revisions = strcmp(arguments[0], "diff") != 0;
  for (char **argument = arguments; *argument != NULL; argument++) {
    has_revisions |= strncmp(*argument, "--from", strlen("--from")) == 0;
  }
  return has_revisions && is_listed(arguments[0], HOSTED_COMMANDS, LENGTH(HOSTED_COMMANDS));
}

bool is_token_valid(const char *token) {
  const char *end = token;
  while (*end > ' ' && *end < 0x7f) end++;
  return end > token && *end == '\0';
}

/* Returns the first of urls if it is a socket's, and otherwise NULL. */
const char *parse_socket_url(const char *urls) {
  char *url = copy_field(urls, ",");
  /* A JVM drops these from a path. */
  for (size_t length = strlen(url); length > 0 && url[length - 1] == '/';) url[--length] = '\0';
  return strncmp(url, "unix:///", strlen("unix:///")) == 0 && strchr(url, '%') == NULL ? url : NULL;
}

static int run_attempts(const char *url) {
  job.url = url;
  int result = run_attempt();
  for (uint64_t earlier_size = UINT64_MAX; result == CONNECTION_LOST && earlier_size != job.printed.size;) {
    earlier_size = job.printed.size;
    result = run_attempt();
  }
  return result;
}

static bool is_unavailable(int result) {
  return result == EXIT_UNAVAILABLE || result == HOST_UNAVAILABLE || result == CONNECTION_LOST;
}

static time_t read_monotonic_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec;
}

/* For a command that no JVM can take over: tries the other sockets, and then waits for the first host to restart. */
static int fail_over(const char *first_url, int result) {
  bool is_first_host_stopped = job.is_host_stopped;
  for (const char *urls = getenv("PITON_URL"); is_unavailable(result) && (urls = strchr(urls, ',')) != NULL;) {
    const char *url = parse_socket_url(++urls);
    if (url != NULL && (result = run_attempts(url)) == COMMAND_NOT_STARTED) {
      result = HOST_UNAVAILABLE;
      job.failure_exit_code = EXIT_UNAVAILABLE;
    }
  }
  time_t deadline = read_monotonic_seconds() + RESTART_TIMEOUT_SECONDS;
  while (is_first_host_stopped && result < 0 && is_unavailable(result) && read_monotonic_seconds() < deadline) {
    usleep(RESTART_POLL_MICROSECONDS);
    if (received_signal) exit_by_signal(received_signal);
    result = run_attempts(first_url);
    is_first_host_stopped = job.is_host_stopped;
  }
  return result;
}

int run_on_host(char **arguments, const char *working_directory, bool has_jvm) {
  const char *url = parse_socket_url(getenv("PITON_URL"));
  job.token = copy_field(getenv("PITON_TOKEN"), "");
  if (!is_hosted(arguments) || url == NULL || !is_token_valid(job.token)) {
    return COMMAND_NOT_STARTED;
  }
  enum workspace_use use = find_workspace_use(arguments, working_directory);
  if (use != NO_WORKSPACE && has_jvm) return COMMAND_NOT_STARTED;
  if (use == NAMES_BASE) {
    fputs("piton: in a workspace, HEAD needs the whole distribution; name a revision, such as --rev main\n", stderr);
    return EXIT_USAGE;
  }
  if (use == SEARCHES_EDITS) {
    fputs("piton: warning: without the whole distribution, grep searches main by default, and no local edits; --rev names a revision\n", stderr);
  }
  job.arguments = arguments;
  job.working_directory = working_directory;
  job.is_checkout = strcmp(arguments[0], "checkout") == 0;
  job.has_target = job.is_checkout || is_mount_command(arguments[0]);
  has_jvm &= !is_mount_command(arguments[0]) || asks_for_help(arguments);
  /* Memory that is returned to the kernel costs page faults for the next file. */
  mallopt(M_MMAP_THRESHOLD, MAX_RETAINED_HEAP_BYTES);
  mallopt(M_TRIM_THRESHOLD, MAX_RETAINED_HEAP_BYTES);
  install_signal_handlers();

  int result = run_attempts(url);
  bool has_other_url = strchr(getenv("PITON_URL"), ',') != NULL;
  if (has_other_url && (!has_jvm || job.printed.size > 0)) result = fail_over(url, result);
  restore_signal_handlers();
  if (has_jvm && job.printed.size == 0 && (result == COMMAND_NOT_STARTED || (is_unavailable(result) && has_other_url))) {
    if (job.is_checkout) {
      restore_original_root();
      setenv(PINNED_MAIN_VARIABLE, job.pinned_main, true);
    }
    return COMMAND_NOT_STARTED;
  }
  if (result >= 0) return result;
  fprintf(stderr, "piton: %.*s\n", (int)job.reason.size, job.reason.bytes);
  return job.failure_exit_code;
}
