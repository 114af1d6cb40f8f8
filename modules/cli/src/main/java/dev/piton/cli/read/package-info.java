/** The commands that read files and history from a server. */
package dev.piton.cli.read;
