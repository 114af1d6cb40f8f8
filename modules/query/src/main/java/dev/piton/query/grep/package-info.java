/** Regular expression search in a changeset's files, in pages of bounded time and memory. */
package dev.piton.query.grep;
