package dev.piton.store.entry;

/** What became of a proposed entry. */
public enum Outcome {
  /** Durable on a quorum and applied on this replica. */
  APPLIED,
  /** Never appended, or applied without effect because of an entry that preceded it. */
  REJECTED,
  /** It may have taken effect, or may still do so. */
  UNKNOWN
}
