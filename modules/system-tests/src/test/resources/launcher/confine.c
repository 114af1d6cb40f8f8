/* Usage: confine seccomp|landlock COMMAND... Runs COMMAND without the right to create directories. */
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { EXIT_UNSUPPORTED = 77, LANDLOCK_ACCESS_MAKE_DIRECTORY = 1 << 7 };

int main(int argument_count, char **arguments) {
  if (argument_count < 3 || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) return EXIT_UNSUPPORTED;
  if (strcmp(arguments[1], "seccomp") == 0) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_mkdirat, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EACCES),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter}) != 0) return EXIT_UNSUPPORTED;
  } else if (strcmp(arguments[1], "landlock") == 0) {
    uint64_t handled_access = LANDLOCK_ACCESS_MAKE_DIRECTORY;
    long ruleset = syscall(444, &handled_access, sizeof handled_access, 0);
    if (ruleset < 0 || syscall(446, ruleset, 0) != 0) return EXIT_UNSUPPORTED;
  }
  execvp(arguments[2], arguments + 2);
  return 1;
}
