# Which new files a land takes

There is no staging step, so the scan alone decides what lands. It was wrong in both directions.

**Ignore rules.** JGit's matcher strips every CR, so `Icon\r\r\n` hid the directory `Icon`. It also matches characters where Git
matches bytes, and threw `StringIndexOutOfBoundsException` on the first run of the comparison with `git check-ignore` (800 random
files of rules). Patching its input would have cured only the first. `GitPattern` is an own matcher that advances a set of offsets,
so no pattern takes exponential time. It keeps one oddity of Git 2.39: in `foo**/bar`, the asterisks count as leading ones.

**A moved file that is tracked and ignored** looked like a deletion.

| Option | Verdict |
|---|---|
| Match inodes | The index holds only a hash of the status, and a copy has another inode |
| Take any ignored file with a deleted file's content | Lands a build's copy of a deleted source, and must list `node_modules` |
| The same name, and either a sibling's move, or equal content and an old path that was ignored too | Taken |

Candidates are only the ignored entries in new directories and those whose change time is past their modification time, as after a
rename. Without that condition, deleting one committed `node_modules` would add its ignored twin.

**Nested repositories.** The first version followed Git, and looked for `.git` only in untracked directories. Its own test showed the
leak: once one file of the clone was added by force, the directory was tracked, and the next land took the rest. A tracked directory
now counts too.

**The executable bit** is probed by creating two files, and only when a file's bit differs from the base's, so a clean scan pays
nothing. Reading the bit of `.piton/state` instead would have mistaken `chmod -R +x .` for such a file system.
