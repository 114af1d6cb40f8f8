/** Selects the objects of a fetch, and writes them as a pack. */
package dev.piton.remote.pack;
