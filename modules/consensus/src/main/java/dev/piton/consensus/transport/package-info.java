/** Framed requests and responses between replicas, over mutual TLS. */
package dev.piton.consensus.transport;
