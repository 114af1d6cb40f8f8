/**
 * Delivers landed changesets to watchers in order. Watchers that have caught up share one reader of
 * main.
 */
package dev.piton.query.watch;
