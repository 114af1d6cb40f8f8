/**
 * What a replica learns by asking the other voters for a {@link
 * dev.piton.consensus.quorum.VoterReport}: a read index in one round trip, and where the leader
 * should run.
 */
package dev.piton.consensus.quorum;
