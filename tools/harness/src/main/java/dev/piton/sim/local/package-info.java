/** Runs a whole cluster on one machine, and injects faults into it. */
package dev.piton.sim.local;
