/** The entry point of the {@code piton} command. */
package dev.piton.cli;
