# A land that called itself a replay

**Problem.** With two hosts in `PITON_URL` on a slow machine, two of three first runs of `piton land` warned that the change had already landed. A store marks every repetition of a key,
and the client and each cache may hedge or resend a land. If the second response arrives first, the command reports its own land as an earlier one.

| Option | Verdict |
|---|---|
| Drop the mark if the call had two attempts | Rejected on paper. A true replay is hedged too, and would lose its warning and its check for a revert. A client does not see a cache's attempts |
| The store records an id of the call with the key | Exact, but a new field in the request, the log entry and the key's record, for a message |
| Look the key up before each land | Built, and removed: the land of a draft left the region twice, and `WriteRoundTripsTest` requires once |
| **Use what the command knows of its key, and otherwise the changeset's time** | Taken, in `LandReplays` |

A change's key is random. A command has already looked up a user's key, and so has `git push`. A replay of such a key is this call's, or a concurrent command's, and loses its mark.

A draft's key follows from its id, and a rerun after an unknown outcome repeats its key. There, the mark is dropped if the changeset's time lies within the call. That costs a read only after a marked response.
It compares two clocks. If the store's is behind by more than the request took to reach it, or far ahead, the false warning remains. If it is ahead by S, a true replay within S of the first land can lose its warning.

The HTTP header and the SDK's `isReplayed()` keep the store's mark. `LandTest.responseToTheCommandsSecondAttemptIsNoReplay` fails without the change, for edits and for a draft.
