/** Makes a directory hold exactly the selected paths of one changeset. */
package dev.piton.workspace.checkout;
