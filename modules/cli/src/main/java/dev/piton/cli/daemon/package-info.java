/**
 * The resident JVM that runs commands for the native launcher, and the protocol between the two.
 */
package dev.piton.cli.daemon;
