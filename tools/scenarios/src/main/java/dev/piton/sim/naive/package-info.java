/** {@code piton sim compare}: compares Piton with the naive design of each mechanism. */
package dev.piton.sim.naive;
