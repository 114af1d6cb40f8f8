/**
 * In-memory implementations of the repository's interfaces, and polling with a timeout, for tests.
 */
package dev.piton.testing;
