/**
 * Everything that corrects or bypasses SOFAJRaft 1.4.1, and so must be checked again for another
 * version. {@code docs/consensus.md} lists each class with its test.
 */
package dev.piton.consensus.jraft.workaround;
