# The Git mirror, and imports beside lands

Figures are from a 32-core machine that other builds and tests shared; the load average is given.

## An import that stopped for good

An import refused any commit that touched a path which a land had ever touched. A revert is one more land, so nothing cured it.
The rule was about history, and the danger is about content. Now main must have the content of the commit or of its parent.

Commits convert in parallel and know nothing of main, and the check needs main as of the previous commit. Options:

| Option | Verdict |
|---|---|
| Diff main's tree with Git's at the start | Reads every landed blob on every run of a job that runs each minute |
| Check in the store | The store would need Git's parent content for each file |
| Convert as before, and check the few overlapping files in order on the landing thread | Chosen. A commit that needs a check starts a batch, so all before a conflict has landed |

Files that main already has must leave the changeset, since deleting an absent file is an error. Such a commit is converted twice.

JGit ignores `info/grafts` and `refs/replace`, so a grafted history was cut at its root without a word. Both are now applied in
one place, the object reader. Each was compared with `git log`.

## Names that Git rejects

Git 2.56's `fast-import` refuses `.GIT`, `git~1` and a symlink named `.gitmodules`; Git 2.39's accepts them, which is why no test saw
it. The tests therefore judge with `git fsck --strict`, which both have. One more member of the kind was the import's own escape:
anyone could land `%%.git`, which export turned into `.git`.

The first idea was to reuse that escape. It is a bijection onto all Git names, so no name is left over. Changing it would also have
broken every import in progress, whose next commit may delete `.GIT`. Export has a second, one-way prefix instead. A deletion does
not know the mode of what it deletes, so it deletes every spelling; Git ignores the absent ones.

## Incremental export

The mirror keeps no state: its tip's trailer, or `git:COMMIT` for the original tip, names the changeset to continue from. A
`fast-import` stream cannot assert the parent's tree, so a wrong pair of arguments would give a wrong mirror silently. Where the parent
was imported, the pair is checked. An imported parent also lacks any land that preceded its import, and the first new commit adds those.

An import that is left running after the switch would import each mirror commit as an empty changeset, which would be exported, and so on.
Skipping commits with a trailer was rejected, because an amended one would be lost. The import refuses instead.

On pytest, imported by the previous release, 302 random lands (edits, moves, modes, symlinks, files that become directories) were mirrored
in steps of random length. At all 8,281 changesets, `git ls-tree` equalled `/v1/list` in paths, modes and content hashes.

| 50 changesets | Load | `piton export` | `git fast-export` |
|---|---|---|---|
| pytest, 8,281 in all, 52 KB | 24 | 1,131, 1,174, 1,156 ms | 21, 22, 20 ms |
| Git's own repository, 24,652 in all, 17 MB | 23 | 1,279 ms (worst 1,531) | 208 ms (211) |
| Generated, 200,000 in all, 13 KB | 14 | 703 ms (727) | 18 ms (21) |

One changeset takes 694 to 906 ms, nearly all of it the start of a JVM. Export stays out of the daemon, since a full one holds tens of
megabytes for minutes.

## Resolving `git:COMMIT`

| Option | Verdict |
|---|---|
| Scan main for each lookup | A million reads for a miss |
| An index that catches up at each lookup, like the reference index | No migration, but the first lookup after a busy day misses its deadline |
| A record written with each imported changeset, and a migration | Chosen. A land writes nothing |

The migration of 200,000 changesets took 1.1 s at a load of about 25, once. Short ids are not resolved: a prefix that is unique among first-parent
commits may name a side commit in Git.

## Log with files

A changeset lists its files, but not whether each is new. The first version walked each changeset's parent along its paths, all in one
fetch. It read the upper trees again for every changeset. A log holds every change of its selected paths, so the second version looks
each path up once, before the page's oldest changeset, and replays forward.

| `log --name-status`, median | A walk for each changeset | Git, then | One lookup | Git, then |
|---|---|---|---|---|
| pytest, 50 | 60 ms | 14 ms | 28 ms | 13 ms |
| pytest, 1,000 | 197 ms | 92 ms | 87 ms | 82 ms |
| Git, 50 | 97 ms | 30 ms | 36 ms | 24 ms |
| Git, 1,000 | 513 ms | 240 ms | 107 ms | 243 ms |

The first two columns had a load of 47 to 69 and 11 runs, the others 27 and 21 runs, so compare each with its own Git. The files equal Git's at
all 32,631 commits of both repositories, with renames counted as a deletion and an addition.

`--follow` uses the recorded sources, so it agrees with blame and needs no diff. It equalled Git for 37 of 40 random Python files of pytest.
For the other 3, Git went on into a file that it took for the source of a copy.

Renames in a patch are an option, not the default as in Git, so that programs which parse today's patches keep working. Detection needs the whole
diff first, so the trees are compared twice. That is still faster than the plain patch of a move, since a file that only moved is never read.

## The checks of 0.7.0

The import compares the tree of each new changeset with its commit's, except at paths that a land has touched. At a difference it stops with
exit code 3, and names the commit and the paths; land the commit's content there to continue. Each run first compares what the last 512 imported commits
changed. It compares every file if the replace refs differ from those of the last import, or if a release before 0.3.0 made it.

An import never overwrites a land. Where a commit touches a path that a land has also touched, main must have the
content and mode of the commit or of its parent. Otherwise the import stops before that commit with exit code 3, and names
the land. Revert that land, or land the commit's content, and import again. The first commit of a mirror counts as touching every landed path.

| `COMMIT` | Check |
|---|---|
| Was imported | The export rejects another `REV`, unless that is a changeset id which the cluster lacks, as in another cluster's trailer. Lands that preceded the import get a commit of their own, whose author is `Piton` |
| Was exported | The stream builds the commit of `REV` again, where no ref reaches it. If that is not `COMMIT`, Git stops with `Path COMMIT not in branch` or `Invalid ref name`, and updates no ref. A shallow mirror needs a depth of 2 |

The import of a commit with the trailer `Piton-Changeset` reverses the substitution of names, and so does that of any commit after one
that this cluster exported. A changeset with such a name counts as a land of its files.

A mirror keeps an imported tree's malformed entries, and those of this table, until a land touches them, whereas the remote replaces them at the first
land. Their ids then differ, so update such a mirror with `git fetch` from Piton.

A stream with submodules begins with a commit that lists their ids, so that Git accepts an id which is also that of a blob or a tree.
No ref reaches it: `git fsck` calls it dangling, and `git gc` removes it.

## Timings of renames and file lists

At version 0.1.0. Medians in ms of whole commands through a warm host, with the worst run in parentheses, beside `git --first-parent` on a local clone
without a commit-graph. They alternated 21 times (3 for `--follow` on Git's repository) on a shared 32-core machine, at a load average of 15 to 28.

| Command | pytest, 7,979 changesets | Git | Git's repository, 24,652 | Git | 100,000 files, 200,000 changesets | Git |
|---|---|---|---|---|---|---|
| `log -n 50 --name-status` | 28 (66) | 13 (26) | 36 (98) | 24 (27) | 21 (47) | 18 (21) |
| `log -n 1000 --name-status` | 87 (132) | 82 (96) | 107 (159) | 243 (278) | 60 (94) | 148 (171) |
| `log --follow FILE` | 65 (88) | 419 (460) | 39 (51) | 7,441 (7,660) | 11 (13) | 2,412 (2,776) |
| `show --rev git:COMMIT` | 10 (14) | 7 (9) | 9 (11) | 8 (9) | 8 (13) | 7 (7) |
| `diff -M` of the largest move | 38 (80) | 39 (44) | 87 (138) | 149 (159) | | |

For the move of 908 files in Git's repository, the patch has 263 KB with `-M` and 11 MB without. The first run after a host's start took up to 1 s.
