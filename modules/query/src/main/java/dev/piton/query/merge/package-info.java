/**
 * Three-way merges of files and trees with rename detection, and the rebases and reverts that use
 * them.
 */
package dev.piton.query.merge;
