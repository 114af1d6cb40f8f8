# N12. One diff of a renamed file with many lines ends a host

**Found by.** An independent tester of queries (a model).

**How it showed.** One diff with renames ended a default host, if the renamed file had 15 MiB in lines of 2 bytes.

**Cause.** `ContentFingerprint` kept 8 bytes for each line, in several copies, and nothing was charged.

**Fix.** Equal segments are added up in one table, whose size follows from the most distinct lines that the content can have: at most 38 MB. The search holds the `comparison` budget of N5.

**Rejected.** Git's table of 107,927 hashes makes unrelated large files look similar, and a false rename merges an edit into the wrong file.

**Cost.** A segment's hash has 39 bits instead of 56.

**Test.** `ContentFingerprintTest`.
