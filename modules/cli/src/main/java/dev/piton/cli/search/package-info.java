/** The command that searches content, at a revision or in a workspace. */
package dev.piton.cli.search;
