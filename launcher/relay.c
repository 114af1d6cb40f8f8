/* The launcher's side of the protocol that LauncherConnection.java specifies. */
#define _GNU_SOURCE
#include "launcher.h"

#include <arpa/inet.h>
#include <endian.h>
#include <errno.h>
#include <limits.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

enum {
  FRAME_STARTED = 'S',
  FRAME_PUBLISHING = 'P',
  FRAME_STDOUT = 'O',
  FRAME_STDERR = 'E',
  FRAME_ACKNOWLEDGE = 'A',
  FRAME_EXIT = 'X',
};

enum {
  BUFFER_SIZE = 64 * 1024,
  /* Covers the start of a JVM on a loaded 1-core machine. */
  START_TIMEOUT_MILLISECONDS = 15 * 1000,
};

struct request_header {
  uint64_t key;
  uint32_t terminal_flags;
  uint32_t argument_count;
  uint32_t string_bytes;
} __attribute__((packed));

struct frame_header {
  uint8_t type;
  uint32_t value;
} __attribute__((packed));

static char buffer[BUFFER_SIZE];

static bool send_bytes(int connection, const void *bytes, size_t length) {
  for (size_t offset = 0; offset < length;) {
    ssize_t count = send(connection, (const char *)bytes + offset, length - offset, MSG_NOSIGNAL);
    if (count < 0 && errno != EINTR) return false;
    if (count > 0) offset += (size_t)count;
  }
  return true;
}

static bool receive_bytes(int connection, void *bytes, size_t length) {
  for (size_t offset = 0; offset < length;) {
    ssize_t count = read(connection, (char *)bytes + offset, length - offset);
    if (count == 0 || (count < 0 && errno != EINTR)) return false;
    if (count > 0) offset += (size_t)count;
  }
  return true;
}

static bool send_request(int connection, uint64_t key, char **arguments, const char *working_directory) {
  size_t size = sizeof(struct request_header) + strlen(working_directory) + 1;
  uint32_t argument_count = 0;
  for (; arguments[argument_count] != NULL; argument_count++) size += strlen(arguments[argument_count]) + 1;
  for (char **variable = environ; *variable != NULL; variable++) size += strlen(*variable) + 1;

  char *request = malloc(size);
  if (request == NULL) return false;
  struct request_header header = {
      .key = htobe64(key),
      .terminal_flags = htonl((isatty(STDOUT_FILENO) ? 1u : 0u) | (isatty(STDERR_FILENO) ? 2u : 0u)),
      .argument_count = htonl(argument_count),
      .string_bytes = htonl((uint32_t)(size - sizeof header)),
  };
  char *end = stpcpy(mempcpy(request, &header, sizeof header), working_directory) + 1;
  for (char **argument = arguments; *argument != NULL; argument++) end = stpcpy(end, *argument) + 1;
  for (char **variable = environ; *variable != NULL; variable++) end = stpcpy(end, *variable) + 1;
  bool is_sent = send_bytes(connection, request, size);
  free(request);
  return is_sent;
}

/*
 * The daemon runs a command only after it has written FRAME_STARTED. On a timeout, shutting down
 * the read side makes that write fail, so the frame is either already here or never comes.
 */
static bool wait_for_start(int connection, struct frame_header *frame) {
  if (poll(&(struct pollfd){.fd = connection, .events = POLLIN}, 1, START_TIMEOUT_MILLISECONDS) <= 0) {
    shutdown(connection, SHUT_RD);
  }
  return receive_bytes(connection, frame, sizeof *frame) && frame->type == FRAME_STARTED;
}

static int relay_frames(int connection, int lost_exit_code) {
  struct frame_header frame;
  bool is_publishing = false, has_printed = false;
  while (receive_bytes(connection, &frame, sizeof frame)) {
    uint32_t value = ntohl(frame.value);
    if (frame.type == FRAME_EXIT) return (int)value;
    if (value > BUFFER_SIZE || !receive_bytes(connection, buffer, value)) {
      break;
    } else if (frame.type == FRAME_PUBLISHING) {
      is_publishing = true;
      if (value < BUFFER_SIZE) {
        buffer[value] = '\0';
        setenv(PINNED_MAIN_VARIABLE, buffer, true);
      }
    } else if (frame.type == FRAME_ACKNOWLEDGE) {
      if (!received_signal) send_bytes(connection, "A", 1);
    } else if (frame.type == FRAME_STDERR) {
      write_output(STDERR_FILENO, buffer, value);
    } else if (write_output(STDOUT_FILENO, buffer, value)) {
      has_printed = true;
    } else {
      fprintf(stderr, "piton: cannot write to standard output: %m\n");
      return lost_exit_code == EXIT_UNAVAILABLE ? EXIT_ERROR : lost_exit_code;
    }
  }
  /* A checkout prints one frame, once it is complete. */
  if (is_publishing) return has_printed ? EXIT_SUCCESS : PUBLICATION_INTERRUPTED;
  if (!received_signal) fputs("piton: the daemon exited before the command finished\n", stderr);
  return lost_exit_code;
}

int relay_command(int connection, uint64_t key, char **arguments, const char *working_directory) {
  int exit_code = COMMAND_NOT_STARTED;
  struct frame_header frame;
  if (send_request(connection, key, arguments, working_directory) && wait_for_start(connection, &frame)) {
    set_cancelled_connection(connection, SHUT_WR);
    install_signal_handlers();
    exit_code = relay_frames(connection, (int)ntohl(frame.value));
    restore_signal_handlers();
  }
  close(connection);
  return exit_code;
}
