/**
 * The Java SDK, which is also every cache's upstream. It encodes calls with {@code protocol}, and
 * {@code routing} sends them over {@code transport}.
 */
package dev.piton.client;
