/**
 * Atomic file replacement, the raw monotonic clock, and execution of blocking calls outside virtual
 * threads.
 */
package dev.piton.io;
