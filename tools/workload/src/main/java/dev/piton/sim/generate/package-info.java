/** Seeded generators of Git repositories, traces and fault schedules. */
package dev.piton.sim.generate;
