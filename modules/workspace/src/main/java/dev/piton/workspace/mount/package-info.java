/** Creates and removes the workspaces that are mounts. */
package dev.piton.workspace.mount;
