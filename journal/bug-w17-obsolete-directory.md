# W17. `checkout --clean` leaves a directory that the changeset lacks

**Found by** an independent tester of workspaces (a model).

**Symptom.** A job deleted the files of a directory that main then removed. The empty directory survived the checkout.

**Cause.** A directory was removed only as the parent of an outgoing file, and an absent file was not outgoing.

**Fix.** An absent file is outgoing if the deepest existing directory above it gets no file. Listing every absent file was rejected: the
exchange of a path that is absent on both sides fails.

**Cost.** None.

**Test.** `PublicationTest.cleanCheckoutRemovesADirectoryWhoseFilesWereDeleted`.
