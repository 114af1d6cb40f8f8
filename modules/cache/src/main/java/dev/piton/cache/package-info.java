/**
 * The two kinds of cache, {@link HostCache} and {@link SharedCache}, assembled from the
 * subpackages.
 */
package dev.piton.cache;
