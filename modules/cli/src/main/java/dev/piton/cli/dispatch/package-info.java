/** Parses a command line, selects and runs its command, and reports its failure. */
package dev.piton.cli.dispatch;
