/** Streams paths of a changeset as a tar archive. */
package dev.piton.server.archive;
