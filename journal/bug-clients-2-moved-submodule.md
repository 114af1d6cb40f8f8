# clients-2, clients-10, clients-15. A submodule's directory hides a move or an edit

**Found by.** An independent tester of the clients (a model).

**How it showed.** `mv server backend; piton land` deleted the submodule `server/tls` from main (clients-2). When main replaced an edited directory by a submodule, the edit left `status`, and a land omitted it (clients-10). A file that moved into a submodule's directory landed as a deletion (clients-15).

**Cause.** A scan reports no empty directory, so a missing submodule had no candidate. It also never entered a submodule.

**Fix.** A missing submodule stops a commit if an empty directory or a nested repository has its name, or predates the base and has changed since. A submodule's directory is scanned as a nested repository, so its files are candidates too. A conflicting or forced file there is a local change that replaces the submodule.

**Rejected.** Committing the move needs a guess, and a way to write a submodule from a workspace. Reporting a clone in a submodule as `nested` would warn about ordinary use, so only other files are.

**Cost.** While a submodule is missing, a scan lists the ignored directories.

**Test.** Five tests of `LocalDataTest`.
