# W16. A read-only tracked directory deletes files, and then every command fails

**Found by** an independent tester of workspaces (a model).

**Symptom.** After `chmod a-w`, the publication got `EACCES` halfway, and so did each recovery.

**Cause.** An intent can only roll forward, and nothing checked that it could be applied.

**Fix.** Each directory that gains or loses an entry is checked before the intent. One that the user owns is made writable for each denied
operation, with its mode recorded in `.piton/directory-mode` meanwhile. Recording the modes in the intent was rejected, because the intents
of earlier releases need the same repair.

**Cost.** A few system calls for each changed directory, and more for each file in a read-only one.

**Test.** `PublicationTest.crashBelowAMountOrInAReadOnlyDirectoryIsRecovered`;
`HostedFaultsTest.checkoutReachesIntoAMountAndAReadOnlyDirectory`.
