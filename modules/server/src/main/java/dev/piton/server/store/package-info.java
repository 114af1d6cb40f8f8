/**
 * What only a store node does beside serving requests: leadership handover, membership changes,
 * recovery and restore.
 */
package dev.piton.server.store;
