/** Keeps the blames of a shared cache valid while main advances. */
package dev.piton.cache.blame;
