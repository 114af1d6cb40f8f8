/**
 * What all commands share: the caller's environment, output formats, common options and exit codes.
 */
package dev.piton.cli.framework;
