/** Reads of main, and the tips that a cache has seen. */
package dev.piton.cache.tip;
