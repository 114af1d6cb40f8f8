# D24. A revert fails after its draft was abandoned

Found by an independent tester of the merge and draft fixes (a model). `piton revert`, `abandon` and the same `revert` exited 1 until main moved. The
fix of D3 caused it.

## Cause

The command has a fixed draft key, which now keeps naming the abandoned draft.

## Fix

It derives the next key, as `commit` does.

## Cost

The command of 0.2.0 still gets that error until main moves.

## Test

`ConflictProceduresTest.revertCanBeRepeatedAfterItsDraftIsAbandoned`.
