/** The commands that change the access policy. */
package dev.piton.cli.access;
