# checkouts-2, checkouts-4, checkouts-8, ffiles-2. Files in a submodule's directory survive, vanish or land

**Found by.** An independent tester of checkouts (a model).

**How it showed.** `--clean` of a large workspace left a job's files there (checkouts-2). With `--keep-ignored` it emptied a clone there (checkouts-4). After main removed the submodule, an update made its files local changes, which landed (checkouts-8).

**Cause.** The comparison never opened a submodule. The checkout recognized a nested repository only in an untracked directory. An update marked files as `exposed` only when an ignore file changed.

**Fix.** Each submodule is compared with an empty directory. The checkout uses the scanner's rule for a repository in a tracked directory, and takes any repository metadata in a submodule for one. The files of a removed submodule become `exposed`, and so do those of a Mercurial, Jujutsu or Subversion directory that gets a tracked file.

**Rejected.** The first fix had no effect: `IndexRecord.isSubmodule` compared the stored mode with the code of another encoding, and had never been true. So the stamp of a spare had not covered submodules either. The property test showed it. The first fix also kept a Mercurial clone in a replaced submodule without marking it, as an independent tester of the fix (a model) found (ffiles-2). A checkout now installs those marks with its state.

**Cost.** One listing for each submodule, and five statuses for each directory in which an update adds a file; not measured.

**Test.** `LargeReuseTest.cleanCheckoutEmptiesASubmodule`, three tests of `LocalDataTest`, and `ReusePropertyTest`.
