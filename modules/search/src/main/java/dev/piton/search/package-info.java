/** Makes searches fast where the content is: an index, a parallel scan, and forwarding by hosts. */
package dev.piton.search;
