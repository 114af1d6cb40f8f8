/**
 * Derives the {@link dev.piton.api.GitIndex} of one replica, and defines the writes that an import
 * adds to it.
 */
package dev.piton.api.git;
