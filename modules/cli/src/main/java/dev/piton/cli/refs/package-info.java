/** The commands for tags and release branches. */
package dev.piton.cli.refs;
