/** A node's audit log: who read and wrote what. */
package dev.piton.server.audit;
