/** A streaming parser for the JSON body of a land, a draft or a rebase. */
package dev.piton.server.change;
