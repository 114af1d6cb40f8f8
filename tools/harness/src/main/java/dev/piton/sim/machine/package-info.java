/** Replays one machine's share of a trace against the deployed node on that machine. */
package dev.piton.sim.machine;
