/**
 * The operator's commands: nodes, clusters, deployment, tokens, backup, restore and verification.
 */
package dev.piton.cli.operations;
