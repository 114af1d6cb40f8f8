# Q4. An argument that is not UTF-8 selects another file or line

**Found by** an independent tester of the nodes (a model).

**Symptom.** `cat` of the byte 0xff printed the file named U+FFFD, and a Latin-1 pattern matched other text.

**Cause.** A JVM, the daemon and a host all decode invalid bytes as U+FFFD, which is also a legal character.

**Fix.** The launcher, which alone sees the bytes in every mode, exits 1 for such an argument. That also stops a Latin-1 message from being
stored with replacement characters. A distribution that was built without a C compiler has no such check.

**Cost.** None.

**Test.** `HostedFaultsTest.argumentThatIsNotUtf8IsRejected`.
