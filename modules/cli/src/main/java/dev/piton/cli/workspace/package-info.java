/**
 * The commands that create, inspect and change a workspace, and that commit, rebase, revert and
 * land changes.
 */
package dev.piton.cli.workspace;
