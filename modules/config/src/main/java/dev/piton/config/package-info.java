/** A node's TOML configuration, and the lock and format marker of its data directory. */
package dev.piton.config;
