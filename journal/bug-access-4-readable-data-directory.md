# access-4. Any local user reads a node's files

**Found by.** An independent tester of access (a model).

**How it showed.** The user `nobody` found a redacted secret in a host's cache with `grep`.

**Cause.** Directories got the umask's mode.

**Fix.** Each start takes the group's and others' access to the data directory and to its state directory. Records are written with mode 0600, and the systemd unit sets `StateDirectoryMode`.

**Rejected.** An unconditional 0700 would lock jobs out of a socket in that directory, and would damage a shared one such as `/tmp`. The first keeps the right to traverse, and the second is left alone.

**Cost.** A tool that reads the data directory must run as the node's user.

**Test.** `DataDirectoryTest`, `RedactionTest`.
