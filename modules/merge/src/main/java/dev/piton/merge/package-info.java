/**
 * Applies a changeset onto another revision. {@link dev.piton.merge.TreeMerge} is that operation; a
 * rebase, a revert and a workspace's update are built on it.
 */
package dev.piton.merge;
