/** Computes the report of a run from its histories: verdict, latencies and counters. */
package dev.piton.sim.report;
