/** The forms in which commands print a patch. */
package dev.piton.cli.patch;
