/** The real-time order of events across histories whose clocks have unknown offsets. */
package dev.piton.sim.order;
