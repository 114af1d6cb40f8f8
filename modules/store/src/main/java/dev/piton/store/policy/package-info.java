/** The leader's changes of the access policy. */
package dev.piton.store.policy;
