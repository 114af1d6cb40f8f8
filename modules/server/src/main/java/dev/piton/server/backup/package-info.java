/** The backup protocol and directory format, and the verification of backups and running stores. */
package dev.piton.server.backup;
