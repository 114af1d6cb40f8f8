/** Matches paths against the patterns of gitignore(5). */
package dev.piton.query.glob;
