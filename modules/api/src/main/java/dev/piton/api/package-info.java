/**
 * The {@link Repository} interface that stores, caches and clients implement, with its requests and
 * results. {@link Walker} defines the order of a fetch for both the server and the client.
 */
package dev.piton.api;
