/**
 * File operations relative to open directories, executed by native calls in this process or by a
 * job's launcher.
 */
package dev.piton.workspace.files;
