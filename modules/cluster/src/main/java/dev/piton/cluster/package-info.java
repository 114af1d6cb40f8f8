/**
 * Provisions the keys, configuration and directory of each node, for a deployment or for a cluster
 * on one machine. It also starts, stops and probes the processes of a local cluster.
 */
package dev.piton.cluster;
