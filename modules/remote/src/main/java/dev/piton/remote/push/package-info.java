/**
 * Turns a pushed pack into drafts or a land. The pack is untrusted: all of it is parsed, converted
 * and checked before the first draft is listed.
 */
package dev.piton.remote.push;
