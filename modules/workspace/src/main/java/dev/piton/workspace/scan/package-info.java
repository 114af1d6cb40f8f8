/** Finds local changes by comparing the disk with the index, under the ignore rules. */
package dev.piton.workspace.scan;
