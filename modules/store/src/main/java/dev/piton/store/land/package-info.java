/**
 * The write path: validates and prepares changes in parallel, then orders them into batches for the
 * log. It also writes uploads and drafts.
 */
package dev.piton.store.land;
