package dev.piton.api.query;

/**
 * What a rebase may do in a change that the caller's subject started. In any other change it has
 * {@link #NONE}.
 */
public enum AuthorRights {
  /** Those of any subject: {@code "as_author": false}. A merge queue uses this. */
  NONE,
  /** It may also accept that a required path has changed, and replace a resolution by another. */
  DEFAULT,
  /** It may also restore a draft that was discarded or replaced: {@code "as_author": true}. */
  RESTORE
}
