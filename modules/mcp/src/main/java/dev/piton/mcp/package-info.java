/**
 * The tools with which an agent reads and changes the repository over the Model Context Protocol.
 */
package dev.piton.mcp;
