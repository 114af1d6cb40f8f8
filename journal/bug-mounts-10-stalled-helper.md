# mounts-10, mounts-11. A stalled helper or one write error disables mounts

**Found by.** An independent tester of mounts (a model).

**How it showed.** A host that started beside a paused helper never served the existing mounts (mounts-10). After one failed writeback, every `mount` exited 1 (mounts-11).

**Cause.** The host tried once to open its session. The kernel refuses a volatile overlay until `syncfs` has reported its file system's last error.

**Fix.** The host tries every 2 s while a helper listens, also after a session ends. On that refusal the helper calls `syncfs`, and tries again.

**Cost.** The first mount after a write error waits for that sync.

**Test.** `MountFaultsTest.hostThatStartsBesideAPausedHelperServesItsMounts`. The write error needs a loop device, and was checked only with the tester's script.
