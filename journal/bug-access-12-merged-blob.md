# access-12, R7, access-15. A redaction misses a conflict's blob, and blocks a cleaned large file

**Found by.** An independent tester of access (a model).

**How it showed.** A conflict's `merged` blob served the secret after its redaction (access-12, R7). The cleaned version of a large file could not land (access-15).

**Cause.** Nothing linked a merged blob to its inputs. The list of a redaction's chunks was fixed once.

**Fix.** A merge records its inputs before it uploads a conflict's blob, in the new entry type 0x60, and a redaction covers what derives from its blob. The leader ignores a record for a blob that exists, so that no sender can tie main's files to a secret. When a stored blob shares a redacted chunk, the leader computes the list again; the sender had to supply that chunk's bytes.

**Rejected.** Searching the uploads for markers reads every recent blob. Refusing each file that shares a chunk, as a test asserted: no rule can tell which chunk has the secret.

**Cost.** One more write for a conflict, and 1.5 s while the stores run 0.7.0, which record nothing. Each link stays, at 65 bytes.

**Test.** `PolicyTest`.

**Follow-up.** An independent tester of these fixes (a model) found that a conflict also names results of clean merges (faccess-2). Those are now recorded if their change conflicts elsewhere, or a later draft of the stack may; that costs one more write for each such lower draft. A clean result can be the one that removed the secret, so a redaction skips a merged blob that the tip has.

That covered the clean merges of stacks that never conflicted, also the one that removed the secret, as another independent tester (a model) found (flate-3). A link now counts only once a conflict has named its blob, which costs each conflict a second write. `unredact` of a covered blob makes it readable.
