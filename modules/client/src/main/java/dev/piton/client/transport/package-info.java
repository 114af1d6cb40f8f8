/** The connections to one node, and one request on them. It neither chooses a node nor retries. */
package dev.piton.client.transport;
