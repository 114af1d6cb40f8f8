/** Distributes and changes the {@link dev.piton.api.Policy}. */
package dev.piton.api.policy;
