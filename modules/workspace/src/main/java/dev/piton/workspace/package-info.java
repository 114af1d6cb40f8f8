/** {@link Workspace}, the entry point for operations on an existing checkout. */
package dev.piton.workspace;
