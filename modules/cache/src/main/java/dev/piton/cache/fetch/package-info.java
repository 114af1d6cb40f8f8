/** Walks over the cached objects, which load their misses in batches. */
package dev.piton.cache.fetch;
