# git_remote-8, leads-10, leads-11. An import ignores a rewound branch or a changed tag, or renames a tag

**Found by.** Independent testers of the Git remote and of leads (models).

**How it showed.** The import exited 0 and printed nothing after a force push removed a commit of a branch, or after `git tag -f -a`. A tag whose name is not UTF-8 got a permanent name with U+FFFD.

**Cause.** `RefImporter` accepted Git's tip anywhere in a branch's history, compared only the commit of an existing tag, and trusted JGit's decoding.

**Fix.** Git's tip must be the branch's last changeset, or descend from it; otherwise the import exits 3. Another annotation counts as a move. A name with U+FFFD is counted for a tag, and refused for a branch.

**Cost.** An import from a clone that is behind on a named branch now exits 3, as does one of a branch that has had a land, which the manual already said.

**Test.** `ChangedRefsTest.importStopsAtARewoundBranch` and `importCountsANewAnnotationAndANameThatIsNotUtf8`.
