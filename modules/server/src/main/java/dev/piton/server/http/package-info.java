/**
 * The HTTP server on Jetty: routing, authentication, bodies, error responses and limits on
 * connections.
 */
package dev.piton.server.http;
