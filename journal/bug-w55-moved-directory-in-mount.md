# W55 in a mount. A directory that moves to an ignored path lands as a deletion

**Found by.** An independent tester of mounts (a model).

**How it showed.** A directory moved to an ignored path, and an editor replaced its file. A checkout's land stopped, but a mount's deleted the file.

**Cause.** A moved directory is recognized by a birth time before the base. The copy-up of its rename resets that time.

**Fix.** In a mount, an inode whose number names a lower layer predates the base.

**Cost.** None.

**Test.** `MountTest.directoryThatMovesToAnIgnoredPathStopsALand`.
