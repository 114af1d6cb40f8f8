/** The recovery gate, which keeps Raft safe when a replica restarts with an old or empty disk. */
package dev.piton.consensus.recovery;
