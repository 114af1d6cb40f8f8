# W46. `land --resolved` replaces a file of main that no command has shown

**Found by** an independent tester of the workspaces (a model).

**Symptom.** A draft added the file `app/icon`, and main added `app/icon/logo.png`. `rebase --merge` named only `app/icon`. If the user kept it, the land deleted main's
directory. If the user created a binary `app/icon/logo.png` instead, the land replaced main's. Both exited 0, and no output named that file.

**Cause.** The server reports only the draft's side of such a conflict, and the preview lacks main's side. The end of the rebase then ignored the conflicts of its own
update, which the same command's `--resolved` confirmed: the mistake of [D42](bug-d42-commit-confirms-own-conflict.md). Every other caller of an update reports them.

**Fix.** The pending rebase records the files that its preview displaces, and `rebase`, `revert` and `status` list them as conflicts. If the update to the resolved draft has
conflicts, the command exits 3 before it commits or lands more.

A tester of the fix (a model) showed a displaced file that also conflicts, in content or as an addition to a moved directory. The preview cannot hold it, so its absence counted as its resolution even
after the user had freed its path. The first such run now exits 3 and names it (`freedPathOfADisplacedConflictIsNotDeletedUnseen`). A second preview with
its markers was rejected: the record of a rebase is valid for one preview, so a crash between the two would strand the user's resolutions.

Rejected: a preview with main's side, which would remove the user's own file from the disk.

**Cost.** One read of trees for a rebase with conflicts. A file there that the draft deleted on purpose is listed too. An earlier release reports the record of such a rebase as
damaged, and a rebase that an earlier release began has no such list.

**Test.** `LocalMergeTest.rebaseNamesTheFilesOfMainThatItsPreviewDisplaces` and `resolutionDoesNotConfirmAConflictOfItsOwnUpdate`.
