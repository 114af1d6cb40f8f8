/** The messages between a client and a node, and their encodings. Both sides use them. */
package dev.piton.client.protocol;
