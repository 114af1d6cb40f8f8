/** The commands that import from Git and export to it. */
package dev.piton.cli.git;
