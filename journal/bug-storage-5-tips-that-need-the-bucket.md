# storage-5, store_leads-11. With the bucket down, some reads at a tip fail

**Found by** independent testers of the stores' data and of the stores (models). **Both are only partly fixed.**

| Id | How it showed | Cause | State |
|---|---|---|---|
| storage-5 | A blobless clone failed | Sealing deleted a tree's Git id list, whose rebuild reads an old `.gitattributes` | Fixed: an evicting store keeps the lists of trees with such a file. Lists that 0.7.0 deleted stay deleted |
| storage-5 | Blame at a branch's tip, or of a file that was copied on an old base, failed | It reads the branch's earlier versions, or the copy's source | Open. It needs stored blame for branches, and a land that carries a copy's evicted source |
| store_leads-11 | A land named old content, and followers that had evicted it could not serve the tip | Only the leader's evictions decided what a write sends again | Fixed if the leader has sealed that content. Open if only followers have |

**Rejected** for store_leads-11. Sending every named blob again would repeat the whole content of a moved directory, and the leader has no cheap way to tell whether a loose blob has left the tip.

**Cost.** An evicting store reads each tree that it seals once more, and keeps 20 bytes for each entry of a tree with `.gitattributes` or `.gitmodules`. Neither was measured.

**Test.** `GitIdsTest.evictingStoreKeepsTheIdListsThatDependOnContent` and `ArchiveTest.landSendsSealedContentAgainSinceAFollowerMayHaveEvictedIt`.
