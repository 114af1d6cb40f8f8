/* The native bin/piton: relays a command line to a warm JVM. See docs/installation.md. */
#ifndef PITON_LAUNCHER_H
#define PITON_LAUNCHER_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define LENGTH(array) (sizeof(array) / sizeof *(array))

/* Returned by relay_command when the daemon has not started the command and never will. */
enum { COMMAND_NOT_STARTED = -1 };

/* sandbox.c: whether no resource limit would be divided among the commands of a daemon. */
bool has_shareable_limits(void);

/* sandbox.c: whether the process certainly has no seccomp filter and no Landlock rule. */
bool is_unconfined(void);

/* identity.c: hashes everything that a daemon inherits; false if the caller may share no daemon. */
bool compute_daemon_key(const char *home, uint64_t *key);

/* connection.c: returns a connection to the daemon for key, starting it if needed, or -1. */
int connect_to_daemon(const char *java_script, uint64_t key);

/* relay.c: runs the command over the connection, closes it, and returns the exit code. */
int relay_command(int connection, uint64_t key, char **arguments);

#endif
