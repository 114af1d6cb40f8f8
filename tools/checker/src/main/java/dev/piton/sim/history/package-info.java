/** The history format: what each client sent and received, with faults and node counters. */
package dev.piton.sim.history;
