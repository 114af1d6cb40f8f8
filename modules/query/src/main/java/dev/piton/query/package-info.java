/**
 * Implements the history queries from the primitives of any repository. {@link RepositoryQueries}
 * is the entry point.
 */
package dev.piton.query;
