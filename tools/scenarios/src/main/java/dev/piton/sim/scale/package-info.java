/** {@code piton sim scale}: compares the same operations on repositories of different sizes. */
package dev.piton.sim.scale;
