# W19. With only bin/piton, a workspace of 50,000 files cannot be reused

**Found by** an independent tester of the known issues of the clients (a model).

**Symptom.** Each `checkout --clean` exited 1, because the request needed 90 MiB of a default host's 64.

**Cause.** The old index, the target's listing and the lists of the publication were all held in the host's heap.

**Fix.** `TreeListing` scans in batches of 1 MiB, and `ReusePlan` merges it with the target in one ordered pass. Each list is an
`EntrySpool`, which moves to a file under `.piton` past 1 MiB. The statuses that identify linked files became fingerprints in those lists.
Lowering the charges was rejected, since a job could then exhaust the heap. A directory's listing is still one reply, and untracked entries
stay in memory.

**Cost.** The scan follows the read of main instead of overlapping it, the index is read twice, and a large checkout writes up to seven
temporary lists.

**Test.** `HostedFaultsTest.largeWorkspaceIsReusedInBoundedMemory` has the input that `workspaceThatIsTooLargeIsRejectedBeforeItChanges`
expected to fail. That test now has one oversized directory.
