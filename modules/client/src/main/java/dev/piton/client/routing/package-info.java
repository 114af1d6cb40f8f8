/**
 * The health of equivalent nodes, and the choice among them: probes, failover, hedges and resumed
 * streams.
 */
package dev.piton.client.routing;
