package dev.piton.mount;

/** What the file system reads from. It changes when the host drops its cache after a restore. */
record Source(TreeFileSystem files, Prefetcher prefetcher, LowerLayers lowerLayers) {}
