/**
 * A cache's disk: append-only segments of frames, and their index. See docs/caches.md and
 * journal/cache-storage.md.
 */
package dev.piton.cache.log;
