/** Line-based diff, three-way merge and similarity of file contents. */
package dev.piton.query.text;
