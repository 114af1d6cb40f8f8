# clients-2, clients-10. A submodule's directory hides a move or an edit

**Found by.** An independent tester of the clients (a model).

**How it showed.** `mv server backend; piton land` deleted the submodule `server/tls` from main (clients-2). When main replaced an edited directory by a submodule, the edit left `status`, and a land omitted it (clients-10).

**Cause.** A scan reports no empty directory, so a missing submodule had no candidate. It also never entered a submodule.

**Fix.** A missing submodule stops a commit if an empty directory or a nested repository has its name, or predates the base and has changed since. A conflicting or forced file in a submodule's directory is a local change that replaces the submodule.

**Rejected.** Committing the move needs a guess, and a way to write a submodule from a workspace. Reporting every filled submodule as `nested` would warn about each ordinary clone.

**Cost.** While a submodule is missing, a scan lists the ignored directories.

**Test.** Four tests of `LocalDataTest`.
