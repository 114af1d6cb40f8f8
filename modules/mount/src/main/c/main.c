/*
 * piton-mount-helper [--exit-when-idle] DATA_DIRECTORY
 *
 * Serves the host cache that owns DATA_DIRECTORY, and keeps its socket and the jobs' files in
 * DATA_DIRECTORY.mounts. This process never waits for a job or for the file system that the host
 * serves: a child does whatever could.
 */
#define _GNU_SOURCE
#include "helper.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/fanotify.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#ifndef SO_PEERPIDFD
#define SO_PEERPIDFD 77
#endif

enum {
  /* How long requests wait for a host that is stopped or paused, before they fail with EIO. */
  HOST_TIMEOUT_SECONDS = 25,
  WORKER_TIMEOUT_SECONDS = 8,
  LOCK_TIMEOUT_SECONDS = 5,
  EXPIRY_INTERVAL_SECONDS = 3600,
  TICK_MILLISECONDS = 500,
};

int shared_mount, unmount_events, proc_directory;
uid_t host_user_id;
char boot_id[BOOT_ID_BYTES];

static int device, node_table, listener, host_connection = -1;
/* Absent until the first revocation. */
static int open_events = -1;
static time_t last_heartbeat;
static bool has_seen_host, has_trash = true;
/* Zero while there is none. */
static pid_t failure_process, removal_process, open_process;
static int worker_count;

static int check_setup(int result, const char *action) {
  if (result >= 0) return result;
  fprintf(stderr, "the mount helper cannot %s: %m\n", action);
  exit(1);
}

static time_t read_monotonic_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec;
}

void send_reply(int connection, enum reply_code code, const char *message) {
  char first = (char)code;
  struct iovec parts[] = {{&first, 1}, {(void *)message, strlen(message)}};
  sendmsg(connection, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 2}, MSG_NOSIGNAL | MSG_DONTWAIT);
}

/* Another user who could write there could replace the jobs' files. The lock lasts until the process ends. */
static void enter_storage(const char *data_directory) {
  struct stat status;
  check_setup(stat(data_directory, &status), "find the host's data directory");
  host_user_id = status.st_uid;
  char path[PATH_MAX];
  int length = (int)strlen(data_directory);
  while (length > 1 && data_directory[length - 1] == '/') length--;
  snprintf(path, sizeof path, "%.*s.mounts", length, data_directory);
  check_setup(mkdir(path, 0711) == 0 || errno == EEXIST ? 0 : -1, "create its directory");
  int storage = check_setup(open(path, O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open its directory");
  check_setup(fstat(storage, &status), "open its directory");
  errno = EPERM;
  check_setup(status.st_uid == 0 && !(status.st_mode & 022) ? 0 : -1, "use a directory that another user can write");
  time_t deadline = read_monotonic_seconds() + LOCK_TIMEOUT_SECONDS;
  while (flock(storage, LOCK_EX | LOCK_NB) != 0) {
    check_setup(read_monotonic_seconds() < deadline ? usleep(10000) : -1, "lock its directory, which another helper uses");
  }
  check_setup(fchdir(storage), "enter its directory");
}

/*
 * Leaves the namespace of its starter, and keeps no mount but its own directory. Otherwise it would
 * keep alive the overlays whose end it waits for.
 */
static void isolate_mounts(void) {
  check_setup(unshare(CLONE_NEWNS), "create a mount namespace");
  check_setup(mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL), "make its mounts private");
  int proc_context = check_setup(fsopen("proc", FSOPEN_CLOEXEC), "mount /proc");
  check_setup(fsconfig(proc_context, FSCONFIG_CMD_CREATE, NULL, NULL, 0), "mount /proc");
  proc_directory = check_setup(fsmount(proc_context, FSMOUNT_CLOEXEC, 0), "mount /proc");
  int root = check_setup(open_tree(AT_FDCWD, ".", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC), "open its directory");
  check_setup(move_mount(root, "", AT_FDCWD, ".", MOVE_MOUNT_F_EMPTY_PATH), "mount its directory");
  check_setup(fchdir(root), "enter its directory");
  check_setup((int)syscall(SYS_pivot_root, ".", "."), "change its root");
  check_setup(umount2(".", MNT_DETACH), "detach its old root");
  close(root);
}

static void open_listener(void) {
  struct sockaddr_un address = {.sun_family = AF_UNIX, .sun_path = "socket"};
  listener = check_setup(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "create its socket");
  unlink(address.sun_path);
  check_setup(bind(listener, (struct sockaddr *)&address, sizeof address), "bind its socket");
  check_setup(chown(address.sun_path, host_user_id, (gid_t)-1) | chmod(address.sun_path, 0600), "give its socket to the host");
  check_setup(listen(listener, SOMAXCONN), "listen");
}

/* A child ends with this process, so that it holds neither the device nor the lock any longer. */
static pid_t start_child(void) {
  pid_t parent = getpid(), child = fork();
  if (child == 0) {
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(1);
    close(host_connection);
  }
  return child;
}

static void record_heartbeat(void) {
  last_heartbeat = read_monotonic_seconds();
  if (failure_process <= 0) return;
  kill(failure_process, SIGKILL);
  waitpid(failure_process, NULL, 0);
  failure_process = 0;
  resend_requests(device);
}

static void read_heartbeats(void) {
  char heartbeat;
  ssize_t count;
  while ((count = recv(host_connection, &heartbeat, 1, MSG_DONTWAIT)) > 0) record_heartbeat();
  if (count < 0 && errno == EAGAIN) return;
  close(host_connection);
  host_connection = -1;
  resend_requests(device);
}

union descriptor_message {
  struct cmsghdr header;
  char bytes[CMSG_SPACE(2 * sizeof(int))];
};

/* Two hosts must never write the node table at once. */
static void attach_host(int connection) {
  if (host_connection >= 0) read_heartbeats();
  if (host_connection >= 0) {
    send_reply(connection, REPLY_UNSUPPORTED, "the mount helper serves another host cache");
    return;
  }
  record_heartbeat();
  union descriptor_message control = {.header = {CMSG_LEN(2 * sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
  memcpy(CMSG_DATA(&control.header), (int[]){device, node_table}, 2 * sizeof(int));
  struct iovec part = {&(char){REPLY_SUCCESS}, 1};
  struct msghdr message = {.msg_iov = &part, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
  if (sendmsg(connection, &message, MSG_NOSIGNAL | MSG_DONTWAIT) < 0) return;
  host_connection = dup(connection);
  has_seen_host = true;
}

static bool read_peer_option(int connection, int option, void *value, socklen_t size) {
  return getsockopt(connection, SOL_SOCKET, option, value, &size) == 0;
}

static pid_t start_worker(void) {
  pid_t worker = start_child();
  if (worker == 0) alarm(WORKER_TIMEOUT_SECONDS);
  if (worker > 0) worker_count++;
  return worker;
}

static void start_job_worker(int connection, const struct request *request, int job_connection) {
  struct job job = {.user_namespace = -1};
  if (!read_peer_option(job_connection, SO_PEERCRED, &job.credentials, sizeof job.credentials) ||
      !read_peer_option(job_connection, SO_PEERPIDFD, &job.process, sizeof job.process)) {
    send_reply(connection, REPLY_UNSUPPORTED, "the mount helper cannot identify the job's process, which needs Linux 6.15");
    return;
  }
  bool needs_mapping = request->type == REQUEST_MOUNT && (job.credentials.uid != 0 || job.credentials.gid != 0);
  if (needs_mapping) job.user_namespace = get_user_namespace(job.credentials.uid, job.credentials.gid);
  pid_t worker = needs_mapping && job.user_namespace < 0 ? -1 : start_worker();
  if (worker == 0) {
    close(job_connection);
    if (request->type == REQUEST_MOUNT) mount_overlay(connection, request, &job);
    unmount_overlay(connection, &job);
  }
  if (worker < 0) send_reply(connection, REPLY_UNSUPPORTED, "the mount helper cannot create a process or a user namespace");
  close(job.process);
}

static void start_revocation(int connection, const struct request *request) {
  if (open_events < 0) {
    open_events = fanotify_init(FAN_CLASS_CONTENT | FAN_CLOEXEC | FAN_UNLIMITED_QUEUE, O_RDONLY | O_LARGEFILE | O_NONBLOCK | O_CLOEXEC);
  }
  if (open_events < 0) {
    send_reply(connection, REPLY_UNSUPPORTED, "the mount helper cannot use fanotify's permission events");
  } else if (start_worker() == 0) {
    revoke_mount(connection, request, open_events);
  }
}

static void serve_connection(int connection) {
  struct ucred peer;
  if (!read_peer_option(connection, SO_PEERCRED, &peer, sizeof peer) || (peer.uid != host_user_id && peer.uid != 0)) return;
  struct request request;
  union descriptor_message control = {0};
  struct iovec part = {&request, sizeof request};
  struct msghdr message = {.msg_iov = &part, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = CMSG_LEN(sizeof(int))};
  /* The host sends its request as soon as it has connected. */
  setsockopt(connection, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_sec = 2}, sizeof(struct timeval));
  ssize_t size = recvmsg(connection, &message, MSG_CMSG_CLOEXEC);
  int job_connection = -1;
  if (control.header.cmsg_type == SCM_RIGHTS) memcpy(&job_connection, CMSG_DATA(&control.header), sizeof(int));
  if (size < (ssize_t)offsetof(struct request, data) || (size_t)size != offsetof(struct request, data) + request.data_size ||
      request.version != PROTOCOL_VERSION || request.type < REQUEST_SERVE || request.type > REQUEST_REVOKE) {
    send_reply(connection, REPLY_UNSUPPORTED, "the mount helper is of another version; restart it");
  } else if (request.type == REQUEST_SERVE) {
    attach_host(connection);
  } else if (request.type == REQUEST_READ_AHEAD) {
    if (start_worker() == 0) read_ahead(connection, &request);
  } else if (request.type == REQUEST_REVOKE) {
    start_revocation(connection, &request);
  } else {
    start_job_worker(connection, &request, job_connection);
  }
  if (job_connection >= 0) close(job_connection);
}

static void read_unmount_events(void) {
  /* No event has a name, since no watch reports a directory's children. */
  struct inotify_event event;
  char path[JOB_PATH_BYTES];
  while (read(unmount_events, &event, sizeof event) == sizeof event) {
    if (!(event.mask & IN_UNMOUNT)) continue;
    format_job_path(path, event.wd);
    release_job(path);
    remove_owner_record(event.wd);
    has_trash = true;
  }
}

static void reap_children(void) {
  int status;
  char path[JOB_PATH_BYTES];
  for (pid_t child; (child = waitpid(-1, &status, WNOHANG)) > 0;) {
    if (child == removal_process) {
      removal_process = 0;
    } else if (child == open_process) {
      open_process = 0;
    } else if (child == failure_process) {
      failure_process = 0;
    } else {
      worker_count--;
      if (status == 0) continue;
      format_new_job_path(path, child);
      discard_entry(AT_FDCWD, path);
      has_trash = true;
    }
  }
}

static void start_due_children(void) {
  static time_t next_expiry;
  time_t now = read_monotonic_seconds();
  if (now >= next_expiry) {
    next_expiry = now + EXPIRY_INTERVAL_SECONDS;
    expire_saved_jobs();
    has_trash = true;
  }
  if (has_trash && removal_process <= 0) {
    removal_process = start_child();
    if (removal_process == 0) {
      empty_trash();
      _exit(0);
    }
    has_trash = removal_process < 0;
  }
  if (open_events >= 0 && open_process <= 0) {
    open_process = start_child();
    if (open_process == 0) answer_opens(open_events);
  }
  if (has_seen_host && failure_process <= 0 && now - last_heartbeat >= HOST_TIMEOUT_SECONDS) {
    failure_process = start_child();
    if (failure_process == 0) fail_requests(device);
  }
}

static bool is_idle(void) {
  return host_connection < 0 && (has_seen_host || read_monotonic_seconds() - last_heartbeat >= HOST_TIMEOUT_SECONDS) &&
         worker_count == 0 && removal_process <= 0 && count_jobs() == 0;
}

/* Returns on SIGTERM or SIGINT, once its directory is deleted, or with exits_when_idle once it has neither a host nor a mount. */
static void run_event_loop(int signals, bool exits_when_idle) {
  last_heartbeat = read_monotonic_seconds();
  while (true) {
    start_due_children();
    if ((exits_when_idle && is_idle()) || access("jobs", F_OK) != 0) return;
    struct pollfd events[] = {{signals, POLLIN, 0}, {host_connection, POLLIN, 0}, {unmount_events, POLLIN, 0}, {listener, POLLIN, 0}};
    poll(events, sizeof events / sizeof *events, TICK_MILLISECONDS);
    for (struct signalfd_siginfo received; events[0].revents && read(signals, &received, sizeof received) > 0;) {
      if (received.ssi_signo != SIGCHLD) return;
      reap_children();
    }
    if (events[1].revents) read_heartbeats();
    if (events[2].revents) read_unmount_events();
    int connection = events[3].revents ? accept4(listener, NULL, NULL, SOCK_CLOEXEC) : -1;
    if (connection >= 0) {
      serve_connection(connection);
      close(connection);
    }
  }
}

int main(int argument_count, char **arguments) {
  bool exits_when_idle = argument_count == 3 && strcmp(arguments[1], "--exit-when-idle") == 0;
  if (argument_count != 2 + exits_when_idle || arguments[argument_count - 1][0] != '/') {
    fputs("usage: piton-mount-helper [--exit-when-idle] /HOST_DATA_DIRECTORY\n", stderr);
    return 2;
  }
  /* The host that started it may be killed with its process group. */
  if (exits_when_idle) setsid();
  umask(0);
  signal(SIGPIPE, SIG_IGN);
  sigset_t handled_signals;
  sigemptyset(&handled_signals);
  sigaddset(&handled_signals, SIGCHLD);
  sigaddset(&handled_signals, SIGTERM);
  sigaddset(&handled_signals, SIGINT);
  sigprocmask(SIG_SETMASK, &handled_signals, NULL);
  int signals = check_setup(signalfd(-1, &handled_signals, SFD_CLOEXEC | SFD_NONBLOCK), "handle signals");

  device = check_setup(open("/dev/fuse", O_RDWR | O_CLOEXEC), "open /dev/fuse");
  int boot_file = check_setup(open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC), "read the boot id");
  check_setup((int)read(boot_file, boot_id, sizeof boot_id - 1), "read the boot id");
  enter_storage(arguments[argument_count - 1]);
  isolate_mounts();
  check_setup(prepare_storage() && prepare_revocations() ? 0 : -1, "create its directories");
  shared_mount = check_setup(create_shared_mount(device), "mount FUSE");
  node_table = check_setup(memfd_create("piton-nodes", MFD_CLOEXEC), "create the node table");
  unmount_events = check_setup(inotify_init1(IN_CLOEXEC | IN_NONBLOCK), "use inotify");
  open_listener();
  puts("ready");
  fflush(stdout);
  run_event_loop(signals, exits_when_idle);
  read_unmount_events();
  save_jobs();
  return 0;
}
