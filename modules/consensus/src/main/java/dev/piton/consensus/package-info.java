/** The {@link ReplicatedLog} interface and its options, with no type of the Raft library. */
package dev.piton.consensus;
