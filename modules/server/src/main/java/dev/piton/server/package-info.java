/** Assembles and runs a {@link Node}: an HTTP server over a store or a cache. */
package dev.piton.server;
