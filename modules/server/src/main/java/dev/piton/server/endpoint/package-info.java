/** The handlers of the HTTP API and of the binary protocol. */
package dev.piton.server.endpoint;
