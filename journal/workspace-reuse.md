# A checkout into an existing workspace

## Problem

A second checkout staged every file and exchanged the whole directory. That one mechanism caused four faults and the slowness:

- every file got a new inode and time, so a build reran all of its steps;
- a file that was written after the last scan was deleted with the old tree;
- the new directory had the caller's group, with the old directory's group permissions;
- with `--clean`, a working directory inside the workspace was deleted.

A fifth was beside it: a draft is the workspace's base, so its work did not count as a local edit, and vanished.

## Options for the publish

| Option | Atomic | Time | Outcome |
|---|---|---|---|
| Always in place | Never mixes changesets, but a kill can leave files missing | Changes | It would remove the exchange and all four faults, and break the documented guarantee |
| Rename `DIR` away, edit it, rename it back | A reader sees no `DIR` meanwhile, and a kill leaves none | Changes | Rejected |
| Keep a hard-linked twin of the tree, edit it and exchange | Yes | Changes | Every file has two links and appears twice to `find`, `du` and `grep -r` |
| Link every unchanged file into a new tree | Yes | The workspace | Three passes for one changed file |
| **Exchange the smallest subtree that holds every change** | Yes | That subtree | Chosen. One changed file is one rename |

The in-place protocol remains for the cases that cannot exchange, and now also touches only what differs.

## What the exchange needed

- **The displaced tree is verified before it is removed.** It moves under `.piton` with the list of what it should hold. Only
  matching files are unlinked, and whatever keeps a directory from being removed is saved. Removing the tree after one more scan
  would only have moved the race.
- **The state is outside an exchanged subtree.** The intent records the staged inode, so recovery knows on which side of the
  rename the command died.
- **Access is compared, not copied.** The staging directory gets the target's mode, and is used only if its owner, group,
  extended attributes, flags and project then equal the target's. Copying would have to know every attribute and have the right
  to set it.
- **A link changes a file's status change time,** and so does the removal of the old link. Fingerprints are taken again afterwards
  for files whose inode, size, mode and modification time are the same; otherwise the next checkout would hash them all.

## The former root after a kill

An exchange cannot put the old root inside the new one, since one rename cannot swap a directory with its own descendant. For one
more rename it therefore has the staged directory's name, and the cleanup of stale staging directories took it for one. A failed
second rename, as on a full disk, removed it too. `InterruptedExchangeTest` lost the file in both cases.

| Option | Outcome |
|---|---|
| The cleanup moves it into its workspace | A hosted job may reach only its own `DIR`, not a sibling |
| A marker file in each staged tree | A half-removed tree has lost its marker, and would stay for good |
| The workspace looks for a name with its own inode | ext4 reuses the number at once, so a later workspace would adopt it |
| **The name has the staged inode, and the new workspace records the name** | Chosen. One more rename and one small file; a checkout into an absent `DIR` has neither |

The cleanup still removes a former root's expected files, so a deleted workspace leaves at most what a user wrote.

## Inherited access

A file gets its group and ACL where it is created, which was below `.piton`. `O_TMPFILE` in the final directory needs `/proc` to
be linked, which a container may lack. A staged directory is instead created in the directory that it stands for, and moved; its
files then inherit the same. That happens only where the two differ, so the usual cost is one pipelined read of each affected
directory's attributes. The exchange uses the same read, where it used to compare only owner, group and mode with `.piton`.

## Fingerprints at checkout

[The index](workspace-state.md) had none, to save a `stat` for each file. Then the first reuse hashes the whole workspace. Nobody
else can write a staged file, so a fingerprint is safe if any later file of the same checkout has a later change time. Only the
files of the last clock tick are hashed later.

## Drafts

The state cannot tell an own draft from one that was only checked out. A checkout of a draft now leaves a marker with its id, and
every other draft base is own work. Old workspaces have no marker, so they get the error, which is the safe side.

## Tests

Each system call of each kind of publish is failed in turn, and before each call in turn a file is written. At `acaddf0` the second
test lost the file from call 165 of the checkout on, and from call 36 in an empty directory.

## The rules of 0.7.0

| `DIR` is | The files appear by | After a kill or a full disk |
|---|---|---|
| Absent | One rename | No `DIR` |
| Empty | One atomic exchange | An empty `DIR` or the new checkout |
| A workspace | One atomic exchange of the smallest subtree that holds every change, which may be one file or `DIR` itself | The old checkout or the new one |

An exchanged subtree has new directories and hard links to its unchanged files, so it takes time in proportion to its size.

`DIR` is exchanged twice if the subtree has over 2,000 files, or holds the working directory or a directory with its own mode. A complete substitute of hard links takes
the path `DIR`, the original is changed in place, and then it returns. After a kill in between, `DIR` holds the new checkout, and
a process that was inside is in `.piton-staging-UID`, where files may be missing. Its next `piton` command moves it back. The original
is removed instead if a command reaches `DIR` by its path first, or by a checkout beside it after an hour.

Making a substitute takes time in proportion to `DIR`, so one of over 2,000 files stays in `.piton-staging-UID`, and each file keeps two links. The next checkout of the same paths
then costs one scan, two looks at each directory of the spare, and its changes, if under 5,000 files differ. You may delete that spare at any time; a checkout beside it does so once `DIR` is gone, or after 7 idle days.
`--in-place` needs no spare, but a kill can leave files missing.
A whole `DIR` is staged in `.piton-staging-UID` beside it. A later checkout in the same parent removes what
a killed one left there, except a file that was written into `DIR` meanwhile: the next command in `DIR` moves that
to `.piton/saved`. Commands on one workspace are serialized by a lock, with a timeout of one minute. One whose working directory an
exchange has displaced acts on the same path of the workspace.
`update`, and a checkout that cannot rename, stage every incoming file under `.piton`, record their
intent, remove `.piton/state`, remove every outgoing file, move every incoming file in, and write
`.piton/state` last. While that file is absent, others may be missing. Any later command finishes the
work first, without the server.
