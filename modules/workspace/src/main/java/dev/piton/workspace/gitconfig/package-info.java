/** Reads the user's Git configuration, so that a commit leaves out what Git would. */
package dev.piton.workspace.gitconfig;
