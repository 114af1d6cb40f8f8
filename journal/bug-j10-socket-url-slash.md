# J10. A socket URL with a trailing slash exits 4

**Found by** an independent tester of the clients (a model).

**Symptom.** The launcher reported "Not a directory", while a JVM connected.

**Cause.** Java's `Path` drops the slash, and the launcher kept it.

**Fix.** The launcher drops it too.

**Cost.** None.

**Test.** `HostedFaultsTest.socketUrlMayEndWithASlash`.
