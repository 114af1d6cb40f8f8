/**
 * Imports a Git branch's first-parent history into main, and exports main as a {@code git
 * fast-import} stream.
 */
package dev.piton.git;
