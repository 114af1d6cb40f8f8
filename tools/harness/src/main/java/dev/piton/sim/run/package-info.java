/** Executes a trace's jobs open-loop against a cluster, and records them in a history. */
package dev.piton.sim.run;
