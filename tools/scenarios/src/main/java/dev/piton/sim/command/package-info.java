/** The command lines of {@code piton sim} and {@code piton demo}. */
package dev.piton.sim.command;
