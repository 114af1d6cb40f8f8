/** The trace format: the jobs and faults of a run, each with the time at which it is due. */
package dev.piton.sim.trace;
