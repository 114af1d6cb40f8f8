/*
 * HTTP/1.1 with the host cache. Sending never blocks: the host may be writing while replies are
 * due, and neither side would read.
 */
#define _GNU_SOURCE
#include "protocol.h"

#include <errno.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

enum { INPUT_BUFFER_BYTES = 128 << 10, EAGER_SEND_BYTES = 32 << 10, MAX_ERROR_BYTES = 16 << 10, MIN_UNBUFFERED_BYTES = 32 << 10 };

struct buffer pending_replies;
int exchange_timeout_seconds = HOST_TIMEOUT_SECONDS;

static int connection = -1;
static struct buffer output;
static size_t sent_size;
static char input[INPUT_BUFFER_BYTES];
static size_t input_start, input_end;
static bool is_chunked, has_last_chunk, is_timed_out;
/* Of the current chunk, or of a body that has a length. */
static size_t remaining_size;

static void append_text(const char *text) { append_bytes(&output, text, strlen(text)); }

static void frame_replies(void) {
  if (pending_replies.size == 0) return;
  output.size += (size_t)sprintf(reserve_bytes(&output, 32), "%zx\r\n", pending_replies.size);
  append_bytes(&output, pending_replies.bytes, pending_replies.size);
  append_text("\r\n");
  pending_replies.size = 0;
}

/* A failure is left to the next read, since the host may have sent an error before it closed. */
static void send_output(void) {
  frame_replies();
  if (output.size == 0) return;
  ssize_t count = send(connection, output.bytes + sent_size, output.size - sent_size, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count > 0) sent_size += (size_t)count;
  if (sent_size == output.size || (count < 0 && errno != EAGAIN && errno != EINTR)) output.size = sent_size = 0;
}

/* Returns 0 at the end of the stream, on an error and on a timeout. */
static size_t receive_available(void *bytes, size_t size) {
  if (pending_replies.size >= EAGER_SEND_BYTES) send_output();
  while (true) {
    ssize_t count = recv(connection, bytes, size, MSG_DONTWAIT);
    if (count >= 0) return (size_t)count;
    if (errno != EAGAIN && errno != EINTR) return 0;
    if (advance_batches()) continue;
    send_output();
    struct pollfd events = {.fd = connection, .events = POLLIN | (output.size > 0 ? POLLOUT : 0)};
    is_timed_out = poll(&events, 1, exchange_timeout_seconds * 1000) == 0;
    if (is_timed_out) return 0;
  }
}

static size_t receive_part(char *bytes, size_t size) {
  if (input_start == input_end) {
    if (size >= MIN_UNBUFFERED_BYTES) return receive_available(bytes, size);
    input_start = 0;
    input_end = receive_available(input, sizeof input);
  }
  if (size > input_end - input_start) size = input_end - input_start;
  memcpy(bytes, input + input_start, size);
  input_start += size;
  return size;
}

/* Stores the start of the next line, without its CRLF. */
static bool receive_line(char *line, size_t capacity) {
  size_t length = 0;
  for (char next; receive_part(&next, 1) == 1;) {
    if (next == '\n') {
      line[length] = '\0';
      return true;
    }
    if (next != '\r' && length + 1 < capacity) line[length++] = next;
  }
  return false;
}

/* Returns 0 at the end of the body, and after a failure. */
size_t receive_body_part(void *bytes, size_t size) {
  if (remaining_size == 0 && is_chunked && !has_last_chunk) {
    char line[32] = "";
    while (line[0] == '\0') {
      if (!receive_line(line, sizeof line)) return 0;
    }
    remaining_size = strtoul(line, NULL, 16);
    has_last_chunk = remaining_size == 0;
  }
  size_t count = remaining_size == 0 ? 0 : receive_part(bytes, size < remaining_size ? size : remaining_size);
  remaining_size -= count;
  return count;
}

bool is_body_complete(void) { return is_chunked ? has_last_chunk : remaining_size == 0; }

bool receive_body(void *bytes, size_t size) {
  for (size_t offset = 0, count; offset < size; offset += count) {
    if ((count = receive_body_part((char *)bytes + offset, size - offset)) == 0) return false;
  }
  return true;
}

static int receive_status(void) {
  char line[128];
  if (!receive_line(line, sizeof line) || strncmp(line, "HTTP/1.1 ", 9) != 0) return STATUS_LOST;
  int status = atoi(line + 9);
  while (receive_line(line, sizeof line)) {
    if (line[0] == '\0') return status;
    if (strncasecmp(line, "Content-Length:", 15) == 0) remaining_size = strtoul(line + 15, NULL, 10);
    if (strncasecmp(line, "Transfer-Encoding:", 18) == 0) is_chunked = true;
  }
  return STATUS_LOST;
}

int open_exchange(const char *socket_path, const char *token, const char *command, bool is_duplex) {
  char head[128];
  snprintf(head, sizeof head, "POST " COMMAND_PATH "%s HTTP/1.1", command);
  return open_request(socket_path, token, head, is_duplex);
}

/*
 * Sends head, the request line and any headers, and pending_replies as the start of the body. Returns the
 * status. Sets errno if unreachable.
 */
int open_request(const char *socket_path, const char *token, const char *head, bool is_duplex) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  if (strlen(socket_path) >= sizeof address.sun_path) {
    errno = ENAMETOOLONG;
    return STATUS_UNREACHABLE;
  }
  strcpy(address.sun_path, socket_path);
  connection = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (connection < 0) return STATUS_UNREACHABLE;
  struct timeval timeout = {.tv_sec = HOST_TIMEOUT_SECONDS};
  setsockopt(connection, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
  if (connect(connection, (struct sockaddr *)&address, sizeof address) != 0) return STATUS_UNREACHABLE;
  set_cancelled_connection(connection, SHUT_RDWR);

  append_text(head);
  append_text("\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\nAuthorization: Bearer ");
  append_text(token);
  append_text("\r\n\r\n");
  frame_replies();
  if (!is_duplex) append_text("0\r\n\r\n");
  send_output();
  return receive_status();
}

void defer_cancellation(bool is_deferred) {
  set_committing(is_deferred);
  set_cancelled_connection(is_deferred ? -1 : connection, SHUT_RDWR);
}

/* Appends the string that follows prefix in a JSON body. Its control characters stay escaped. */
static void append_field(const char *body, const char *prefix, struct buffer *value) {
  const char *text = strstr(body, prefix);
  for (text = text == NULL ? "" : text + strlen(prefix); *text != '"' && (unsigned char)*text >= ' '; text++) {
    if (text[0] == '\\' && (text[1] == '"' || text[1] == '\\')) text++;
    append_bytes(value, text, 1);
  }
}

/* Appends the message of a JSON error, and the name of its ErrorReason with a NUL. */
void read_error(struct buffer *message, struct buffer *reason) {
  char body[MAX_ERROR_BYTES];
  size_t length = 0;
  while (length + 1 < sizeof body && receive_body(body + length, 1)) length++;
  body[length] = '\0';
  append_field(body, "\"message\":\"", message);
  append_field(body, "\"reason\":\"", reason);
  append_bytes(reason, "", 1);
}

bool has_timed_out(void) { return is_timed_out; }

void close_exchange(void) {
  set_committing(false);
  set_cancelled_connection(-1, SHUT_RDWR);
  if (connection >= 0) close(connection);
  connection = -1;
  pending_replies.size = output.size = sent_size = input_start = input_end = remaining_size = 0;
  is_chunked = has_last_chunk = is_timed_out = false;
}
