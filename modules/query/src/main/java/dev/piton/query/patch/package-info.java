/** Writes differences between files in Git's patch format. */
package dev.piton.query.patch;
