# One merge, with resolutions

**Problem.** There were two merges and three rename detectors. The server followed renames. A workspace merged path by
path, and `rebase --merge` used that after turning the drafts into local changes. So the documented procedures lost
edits:

- With a move on either side, the moved file got no markers and none of main's edits.
- After a 409, an agent had to commit its own files on main's tip, over main's edits to files that had merged.
- `rebase --merge` dropped messages, `require_unchanged` and ignored files.
- A workspace paired identical files by path order and recorded the guess. A rebase then edited the wrong file.

The earlier comparison with Git (three-way-merge.md) missed all of it: it replayed only the server's merge, with no
recorded renames, and stopped at "both conflict".

## Design

`TreeMerge` takes a list of differences and a source of content, so the changed side can be a draft or files on disk.
It returns a value for every path, including conflicting ones. The options below were weighed, not built.

| Question | Chosen | Rejected |
|---|---|---|
| How `update` merges | `TreeMerge` in the client, only if a local change is at a differing path or a directory disappeared | Uploading a temporary draft: it needs a write token and publishes untracked files. Always scanning: an update of a clean workspace would cost a status |
| What `rebase --merge` does | Rebases with the 409's `merged` blobs as resolutions and moves to that preview. `--resolved` rebases again with the files on disk | A further draft with the fixes: markers, or a draft that overwrites main, would land |
| Where that state lives | `.piton/rebase`, valid only while the base is the preview | A field of the state: a new format, for no more atomicity |
| Conflicts in a stack | Draft by draft up to the first conflict, then the rest as one change | One 409 per draft: a resolution names only a path, so two drafts cannot resolve one file. Always as one change: a lower draft that main has already would conflict |
| A lower draft's conflicting file | The resolution if no later draft changes it, else its own lines | The resolution in the first draft: the upper one becomes empty and loses its message |
| A resolution for a file that merged | 400 | Accepting it: an agent that sends all its files would overwrite main again |
| When a landed draft applies again | If undoing it changes nothing on main | If merging it changes something: that would undo main's later removal of one of its files |

A rename onto a file that the other side added is now a deletion and an addition. Before, it was one `add_add`
conflict, and the other side's edit of the source vanished with any resolution. A chain of recorded renames now
follows each path's first deletion. It followed the last change, and so could end in an unrelated file at a reused path.

The detector has one search and two selections. A merge takes unique best pairs. An import lets each added file take
its best source, as `git blame` does. Groups of identical or equally named files are split by trailing path components,
so a moved directory takes linear time. A stored record that crosses two identical files is left to detection. The
import's speed and its agreement with Git on a large history (git-import.md) were not measured again.

## Property test

`MergePropertyTest` gives every file an identity, so it knows the correct merge without a diff. It resolves through
HTTP, `rebase --merge` or `update --merge`, lands, and checks main against that model and against `git rebase` (2.39).
The previous release fails 5 of the 16 workspace cases among the first 24 seeds.

| Run | Seeds | Both merge, to the same tree | Both conflict | Only Git conflicts | Only Piton conflicts | Failed |
|---|---|---|---|---|---|---|
| An earlier model | 1,600 | 844 | 749 | 5 | 1 | 1, described below |
| The present model | 400, with both seeds below | 194 | 204 | 2 | 0 | 0 |

Where only Git conflicts, the result equals the model's. The case in which only Piton conflicts was not examined.

**Wrong guess.** The first model merged the endpoints of a stack, and Git ran `git merge`. Seeds 2158 and 2311 failed:
main and the lower draft made the same move, and the upper draft moved the file again. Draft by draft, that merges.
The model now accepts a file that equals either the merge of the endpoints or that of the drafts in turn, and Git rebases
the same steps.
