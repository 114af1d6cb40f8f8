/**
 * The immutable objects of a repository, with their typed ids, canonical encodings and tree
 * algorithms. It uses no files or sockets.
 */
package dev.piton.model;
