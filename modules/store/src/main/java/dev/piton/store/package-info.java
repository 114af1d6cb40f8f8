/**
 * One replica of the repository. {@link Store} is the interface, and {@link ReplicatedStore}
 * assembles it from the subpackages.
 */
package dev.piton.store;
