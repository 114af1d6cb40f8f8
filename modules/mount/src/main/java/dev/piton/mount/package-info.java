/**
 * Mounts. A host cache serves one read-only FUSE file system, whose root holds a directory for any
 * tree. A privileged helper, in {@code src/main/c}, puts an overlay on those for each job.
 */
package dev.piton.mount;
