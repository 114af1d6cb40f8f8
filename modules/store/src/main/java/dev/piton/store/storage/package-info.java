/**
 * A replica's RocksDB database: objects, main, the indexes, and their migration and verification.
 */
package dev.piton.store.storage;
