# W36. Commands beside `checkout .` fail instead of waiting

Found by an independent tester of the workspace fixes (a model). About 3% of concurrent commands with an inherited working directory exit 1. The fix
of W14 caused it.

## Cause

A command can resolve its working directory while a checkout has moved the original root aside.

## Fix

None: the bug is open. The fix of W14 stays, since a reader that silently missed files was worse than an error.

## Failed and rejected attempts

The launcher now repeats until it reads the same settled path twice. 41 of 1,500 commands still failed, all in `Workspace.open`. Where they get the
staging path was not traced.

## Cost

One more `getcwd` for each command.

## Test

`known-bugs/workspace_fixes/concurrent_inside_checkouts_fail.py`, expected to fail.
