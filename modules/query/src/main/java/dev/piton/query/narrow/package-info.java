/** What lets a search skip files without changing its result. */
package dev.piton.query.narrow;
