/** A node's metrics and JSON logs. */
package dev.piton.server.observability;
