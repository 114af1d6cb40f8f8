/** Verified objects in memory and on disk. Nothing here goes upstream. */
package dev.piton.cache.objects;
