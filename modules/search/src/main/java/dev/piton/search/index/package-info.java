/** An index from the ids of blobs and trees to the text and the names beneath them. */
package dev.piton.search.index;
