/**
 * Requests to the upstream tier: their counts, and single flight for concurrent identical requests.
 */
package dev.piton.cache.upstream;
