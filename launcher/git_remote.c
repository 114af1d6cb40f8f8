/*
 * git-remote-piton: the remote helper of gitremote-helpers(7) for piton::URL_PATH. It relays a fetch
 * or a push to a host cache's socket, and leaves any other PITON_URL to Git's HTTP helper.
 */
#define _GNU_SOURCE
#include "protocol.h"

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

/* A node walks the history of a full clone before it can send a keep-alive. */
enum { RESPONSE_TIMEOUT_SECONDS = 300, MAX_ATTEMPT_COUNT = 4, MAX_REQUEST_BYTES = 64 << 20 };

enum { PROBE_TIMEOUT_MS = 5000, PROBE_POLL_MS = 2 };

/* Above a node's limit for a pack, so that the node usually words the refusal. */
enum { MAX_PUSH_BYTES = 300 << 20 };

/* Starts the advertisement of a push over HTTP, and is no part of it on a connection. */
static const char SERVICE_HEADER[] = "001f# service=git-receive-pack\n0000";

static const char SOCKET_SCHEME[] = "unix://";

static const char *url_path, *token;

static _Noreturn __attribute__((format(printf, 1, 2))) void fail(const char *format, ...) {
  va_list arguments;
  va_start(arguments, format);
  fputs("piton: ", stderr);
  vfprintf(stderr, format, arguments);
  fputc('\n', stderr);
  exit(EXIT_ERROR);
}

static __attribute__((format(printf, 1, 2))) char *format_text(const char *format, ...) {
  va_list arguments;
  va_start(arguments, format);
  char *text;
  if (vasprintf(&text, format, arguments) < 0) fail("out of memory");
  va_end(arguments);
  return text;
}

/* Keeps the escapes that path has, and escapes each byte that a request line cannot hold. */
static char *escape_path(const char *path) {
  struct buffer escaped = {0};
  for (const unsigned char *next = (const unsigned char *)path; *next != '\0'; next++) {
    bool is_plain = *next > ' ' && *next < 0x7f && *next != '?' && *next != '#';
    escaped.size += (size_t)sprintf(reserve_bytes(&escaped, 4), is_plain ? "%c" : "%%%02X", *next);
  }
  return escaped.bytes;
}

static void send_to_git(const char *bytes, size_t size) {
  if (!write_output(STDOUT_FILENO, bytes, size)) exit(EXIT_ERROR);
}

static void relay_response(size_t skipped_size) {
  static char bytes[256 << 10];
  if (skipped_size > 0 && !receive_body(bytes, skipped_size)) fail("the host cache's response ended early");
  for (size_t size; (size = receive_body_part(bytes, sizeof bytes)) > 0;) send_to_git(bytes, size);
  if (!is_body_complete()) fail("the host cache's response ended early");
}

/* Returns whether a host responded. Otherwise stores why not, and whether a retry may succeed. */
static bool try_sockets(const char *head, const struct buffer *body, size_t skipped_size, struct buffer *reason,
                        bool *is_transient) {
  for (const char *urls = getenv("PITON_URL"); urls != NULL; urls = strchr(urls, ',') ? strchr(urls, ',') + 1 : NULL) {
    const char *url = parse_socket_url(urls);
    if (url == NULL) continue;
    append_bytes(&pending_replies, body->bytes, body->size);
    int status = open_request(url + strlen(SOCKET_SCHEME), token, head, false);
    int error = errno;
    reason->size = 0;
    if (status == 200) {
      relay_response(skipped_size);
    } else if (status < 0) {
      char *text = format_text("piton: no response from the host cache: %s\n",
                               status == STATUS_UNREACHABLE ? strerror(error) : "connection closed");
      append_bytes(reason, text, strlen(text));
      free(text);
    } else {
      reason->size = receive_body_part(reserve_bytes(reason, 4096), 4096);
    }
    close_exchange();
    *is_transient = status == 429 || status == 503 || status == STATUS_LOST;
    if (status == 200 || (status > 0 && !*is_transient)) return status == 200;
  }
  return false;
}

/* Every request is stateless and repeatable, so any socket may get it, and get it again. */
static void relay_request(const char *method, const char *suffix, const struct buffer *body, size_t skipped_size) {
  char *head = format_text("%s %s/%s HTTP/1.1\r\nGit-Protocol: version=2", method, url_path, suffix);
  struct buffer reason = {0};
  bool is_transient = false;
  for (int attempt = 1; !try_sockets(head, body, skipped_size, &reason, &is_transient); attempt++) {
    if (!is_transient || attempt == MAX_ATTEMPT_COUNT) {
      write_output(STDERR_FILENO, reason.bytes, reason.size);
      exit(EXIT_ERROR);
    }
    sleep(1);
  }
  free_buffer(&reason);
  free(head);
}

/* Reads pkt-lines through a flush packet. Returns false if Git has no further request. */
static bool read_request(struct buffer *body, size_t max_size) {
  body->size = 0;
  for (char digits[5] = ""; fread(digits, 1, 4, stdin) == 4;) {
    append_bytes(body, digits, 4);
    size_t length = strtoul(digits, NULL, 16);
    if (length == 0) return body->size > 4;
    if (length > 0xffff || body->size > max_size) fail("Git's request exceeds %zu bytes", max_size);
    if (length > 4) body->size += fread(reserve_bytes(body, length), 1, length - 4, stdin);
  }
  return false;
}

/* Git accepts protocol v2 whatever it is configured to request. */
static void relay_fetch(void) {
  struct buffer body = {0};
  relay_request("GET", "info/refs?service=git-upload-pack", &body, 0);
  while (read_request(&body, MAX_REQUEST_BYTES)) relay_request("POST", "git-upload-pack", &body, 0);
}

/* Returns whether a command "OLD NEW REF" in the pkt-lines of commands has a nonzero new id. */
static bool needs_pack(const struct buffer *commands) {
  enum { ID_LENGTH = 40 };
  static const char ZERO_ID[] = " 0000000000000000000000000000000000000000 ";
  for (size_t offset = 0; offset + 4 <= commands->size;) {
    char digits[5] = "";
    memcpy(digits, commands->bytes + offset, 4);
    size_t length = strtoul(digits, NULL, 16);
    if (length <= 4 || offset + length > commands->size) break;
    const char *line = commands->bytes + offset + 4;
    /* A line "shallow ID" is shorter than a command. */
    if (length - 4 > ID_LENGTH + strlen(ZERO_ID) && memcmp(line + ID_LENGTH, ZERO_ID, strlen(ZERO_ID)) != 0) return true;
    offset += length;
  }
  return false;
}

/* Git closes its output after the pack, and then reads the report. Deletions alone have no pack. */
static void relay_push(void) {
  enum { READ_BYTES = 256 << 10 };
  struct buffer body = {0};
  relay_request("GET", "info/refs?service=git-receive-pack", &body, strlen(SERVICE_HEADER));
  if (!read_request(&body, MAX_PUSH_BYTES)) return;
  bool has_pack = needs_pack(&body);
  for (size_t size; has_pack && (size = fread(reserve_bytes(&body, READ_BYTES), 1, READ_BYTES, stdin)) > 0;) {
    body.size += size;
    if (body.size > MAX_PUSH_BYTES) fail("the push exceeds %d bytes; try git -c push.negotiate=true", MAX_PUSH_BYTES);
  }
  relay_request("POST", "git-receive-pack", &body, 0);
}

static int serve_commands(void) {
  for (char line[256]; fgets(line, sizeof line, stdin) != NULL && strcmp(line, "\n") != 0;) {
    if (strcmp(line, "capabilities\n") == 0) {
      send_to_git("connect\n\n", strlen("connect\n\n"));
    } else if (strcmp(line, "connect git-upload-pack\n") == 0) {
      send_to_git("\n", 1);
      relay_fetch();
      break;
    } else if (strcmp(line, "connect git-receive-pack\n") == 0) {
      send_to_git("\n", 1);
      relay_push();
      break;
    } else {
      fail("through a socket, Git can only fetch and push");
    }
  }
  return 0;
}

/* The token goes in the environment, where other users cannot read it. */
static void configure_http(char *url) {
  for (size_t length = strlen(url); length > 0 && url[length - 1] == '/';) url[--length] = '\0';
  const char *count = getenv("GIT_CONFIG_COUNT"), *ca_file = getenv("PITON_CA_FILE");
  int index = count == NULL ? 0 : atoi(count);
  setenv(format_text("GIT_CONFIG_KEY_%d", index), format_text("http.%s/.extraHeader", url), true);
  setenv(format_text("GIT_CONFIG_VALUE_%d", index), format_text("Authorization: Bearer %s", token), true);
  setenv("GIT_CONFIG_COUNT", format_text("%d", index + 1), true);
  if (ca_file != NULL && ca_file[0] != '\0') setenv("GIT_SSL_CAINFO", ca_file, true);
}

/* Git does the request, since this program has neither a resolver nor TLS. */
static bool probe_http_url(char *url) {
  pid_t child = fork();
  if (child == 0) {
    setpgid(0, 0);
    int null = open("/dev/null", O_RDWR);
    for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; descriptor++) dup2(null, descriptor);
    configure_http(url);
    setenv("GIT_TERMINAL_PROMPT", "0", true);
    execlp("git", "git", "-c", "protocol.version=2", "ls-remote", "--heads", format_text("%s/git/repo.git", url), "main",
           (char *)NULL);
    _exit(EXIT_ERROR);
  }
  if (child < 0) return false;
  setpgid(child, child);
  int status = -1;
  for (int elapsed_ms = 0; waitpid(child, &status, WNOHANG) == 0; elapsed_ms += PROBE_POLL_MS) {
    if (elapsed_ms >= PROBE_TIMEOUT_MS) kill(-child, SIGKILL);
    usleep(PROBE_POLL_MS * 1000);
  }
  return WIFEXITED(status) && WEXITSTATUS(status) == 0;
}

static bool probe_socket(const char *url) {
  exchange_timeout_seconds = PROBE_TIMEOUT_MS / 1000;
  int status = open_request(url + strlen(SOCKET_SCHEME), token, "GET /healthz HTTP/1.1", false);
  close_exchange();
  return status > 0;
}

static bool is_http_url(const char *url) {
  return strncmp(url, "http://", strlen("http://")) == 0 || strncmp(url, "https://", strlen("https://")) == 0;
}

/*
 * Returns the suffix of urls at the first that responds, or else urls. A relay tries every socket
 * itself, so a list without an HTTP URL needs no probe, nor does a single URL.
 */
static const char *select_url(const char *urls) {
  if (urls == NULL || strchr(urls, ',') == NULL || (!strstr(urls, "http://") && !strstr(urls, "https://"))) return urls;
  for (const char *rest = urls; rest != NULL; rest = strchr(rest, ',') ? strchr(rest, ',') + 1 : NULL) {
    const char *socket_url = parse_socket_url(rest);
    char *url = copy_field(rest, ",");
    if (socket_url != NULL ? probe_socket(socket_url) : is_http_url(url) && probe_http_url(url)) return rest;
    free(url);
  }
  return urls;
}

static _Noreturn void exec_http_helper(const char *remote, char *url) {
  configure_http(url);
  execlp("git", "git", "remote-http", remote, format_text("%s%s", url, url_path), (char *)NULL);
  fail("cannot run git remote-http: %s", strerror(errno));
}

int run_git_remote(char **arguments) {
  if (arguments[0] == NULL || arguments[1] == NULL || strncmp(arguments[1], "/git/", strlen("/git/")) != 0) {
    fail("the remote is not piton::/git/repo.git, piton::/git/paths/PATHS.git or piton::/git/view/PATHS.git");
  }
  url_path = escape_path(arguments[1]);
  token = copy_field(getenv("PITON_TOKEN"), "");
  if (!is_token_valid(token)) fail("PITON_TOKEN is not set to a token");
  const char *urls = select_url(getenv("PITON_URL"));
  if (parse_socket_url(urls) != NULL) {
    exchange_timeout_seconds = RESPONSE_TIMEOUT_SECONDS;
    return serve_commands();
  }
  char *url = copy_field(urls, ",");
  if (!is_http_url(url)) fail("PITON_URL does not start with unix:///, http:// or https://");
  exec_http_helper(arguments[0], url);
}
