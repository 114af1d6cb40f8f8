/** The commands that list and abandon drafts. */
package dev.piton.cli.review;
