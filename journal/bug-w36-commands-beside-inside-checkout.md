# W36. Commands beside `checkout .` fail instead of waiting

Found by an independent tester of the workspace fixes (a model). About 3% of concurrent commands with an inherited working directory exited 1. The fix
of W14 caused it.

## Cause

The launcher read the working directory again after it had waited for the original root, which the next checkout could already have moved.

## Fix

It repeats until it reads the same settled path twice.

The fix of W14 stays, since a reader that silently missed files was worse than an error.

## Cost

One more `getcwd` for each command.

## Test

The tester's stress script. No test forces the order.
