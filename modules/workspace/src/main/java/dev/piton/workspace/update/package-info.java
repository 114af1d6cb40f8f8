/** Moves a workspace to another base while keeping local edits, and discards edits on request. */
package dev.piton.workspace.update;
