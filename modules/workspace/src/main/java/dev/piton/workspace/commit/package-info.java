/** Turns a workspace's edits into drafts, rebases them and lands them. */
package dev.piton.workspace.commit;
