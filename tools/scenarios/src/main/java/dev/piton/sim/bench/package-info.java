/** {@code piton sim bench}: benchmarks of Piton and Git on the same repository. */
package dev.piton.sim.bench;
