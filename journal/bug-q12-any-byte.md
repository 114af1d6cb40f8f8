# Q12. Grep rejects RE2's `\C`

**Found by.** An independent tester of leads on nodes (a model).

**How it showed.** The pattern `a\Cc` got a 400.

**Cause.** RE2/J, which checks the syntax, lacks that escape, and the automaton consumed whole characters.

**Fix.** The automaton also steps through a character's bytes if the pattern has `\C`. The matcher passes on the length of each malformed sequence.

**Rejected.** Taking `\C` for any character gives wrong answers outside ASCII.

**Cost.** None.

**Test.** `GrepTest.anyByteEscapeCountsBytes`.
