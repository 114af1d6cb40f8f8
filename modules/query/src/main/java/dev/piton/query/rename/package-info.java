/** Pairs deleted with added files by their content. */
package dev.piton.query.rename;
