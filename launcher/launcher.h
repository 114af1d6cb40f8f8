/* The native bin/piton: has the host cache or a daemon run a command. See docs/installation.md. */
#ifndef PITON_LAUNCHER_H
#define PITON_LAUNCHER_H

#include <signal.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define LENGTH(array) (sizeof(array) / sizeof *(array))

enum { EXIT_ERROR = 1, EXIT_USAGE = 2, EXIT_UNAVAILABLE = 4 };

/* In place of an exit code: the command printed nothing, and may run elsewhere. */
enum { COMMAND_NOT_STARTED = -1 };

/* In place of an exit code: the daemon exited after a checkout began to change its directory. */
enum { PUBLICATION_INTERRUPTED = -4 };

/* Passes the changeset that a checkout began to publish to the JVM or the daemon that repeats it. */
#define PINNED_MAIN_VARIABLE "PITON_PINNED_MAIN"

/* main.c */
bool is_listed(const char *name, const char *const *names, size_t name_count);

/* signals.c. The first signal shuts the given connection down; write_output then discards. */
extern volatile sig_atomic_t received_signal;
void install_signal_handlers(void);
void restore_signal_handlers(void);
void set_committing(bool value);
void set_cancelled_connection(int connection, int mode);
_Noreturn void exit_by_signal(int signal_number);
bool write_output(int descriptor, const char *bytes, size_t length);

/* original.c: returns the working directory to its path, if an interrupted checkout moved it. */
void restore_original_root(void);
/*
 * The same, and stores the working directory in `path`, of PATH_MAX bytes. Returns false if getcwd fails.
 * A command uses only that path, since a checkout can move the directory again.
 */
bool restore_working_directory(char *path);

/* host.c: returns the exit code. Without has_jvm, a host that cannot run the command is an error. */
int run_on_host(char **arguments, const char *working_directory, bool has_jvm);

/* mount.c: whether the command is one that only a host can run. */
bool is_mount_command(const char *name);
/* mount.c: lets the host's helper mount on the directory, or unmount it. */
void offer_directory(int directory);

/* git_remote.c: runs as git-remote-piton, and returns the exit code. */
int run_git_remote(char **arguments);

/* sandbox.c: whether no resource limit would be divided among the commands of a daemon. */
bool has_shareable_limits(void);

/* sandbox.c: whether the process certainly has no seccomp filter and no Landlock rule. */
bool is_unconfined(void);

/* identity.c: hashes everything that a daemon inherits; false if the caller may share no daemon. */
bool compute_daemon_key(const char *home, uint64_t *key);

/* identity.c: returns the id of the mount that holds path, or -1. */
int read_mount_id(const char *path);

/* connection.c: returns a connection to the daemon for key, starting it if needed, or -1. */
int connect_to_daemon(const char *java_script, uint64_t key);

/* relay.c: runs the command over the connection, closes it, and returns the exit code. */
int relay_command(int connection, uint64_t key, char **arguments, const char *working_directory);

#endif
