/** Derives, stores and reads the changeset that last modified each line of a file. */
package dev.piton.query.blame;
