# G24. After a restore, the import stops at a land with a long message

**Found by** an independent tester of restores (a model).

**Symptom.** A lost land had a message within 84 bytes of 1 MiB. The import of the mirror exited 1 there, so it and every later land stayed lost.

**Cause.** The import counted what the export had added against the limit: the trailer, and two bytes for each NUL, which becomes U+FFFD.

**Fix.** A mirror commit's message that is too long gets its NUL characters back, and if that is not enough, loses the trailer.

**Failed attempt.** A higher limit for such commits passed in memory, but a store accepts a message only as one blob of up to 1 MiB.

The next version also changed plain commits, as a tester of it (a model) showed; only one with the trailer changes now.

**Cost.** A full export gives a commit that lost its trailer another id.

**Test.** `ImportAfterRestoreTest.restoresALandWhoseMessageHasTheMaximumLength`.
