/**
 * A workspace's state and index in {@code .piton}, its lock, and the transactions that change its
 * files.
 */
package dev.piton.workspace.state;
