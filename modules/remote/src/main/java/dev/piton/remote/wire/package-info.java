/** Git's pkt-line framing, and the requests that it carries. */
package dev.piton.remote.wire;
