/**
 * Follows the feed, so that a shared cache holds the tip and its recent history before jobs ask.
 */
package dev.piton.cache.feed;
