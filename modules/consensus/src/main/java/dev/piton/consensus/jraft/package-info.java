/** The replicated log on SOFAJRaft. No other package tree uses a type of that library. */
package dev.piton.consensus.jraft;
