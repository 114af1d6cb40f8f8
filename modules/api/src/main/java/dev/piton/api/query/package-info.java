/**
 * The {@link Queries} interface for log, list, diff, blame, grep and watch, with its paged results.
 */
package dev.piton.api.query;
