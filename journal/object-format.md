# Object format

## Problem

Stored objects must open in every later release, so the first format has to carry drafts, copy sources and versions, and
has to stay cheap for an edit among 150,000 siblings. The options below were compared on paper; only the chosen one was built.

## Wide directories

| Option | Why not, or why |
|---|---|
| Hash trie on names | Loses order: one page of a listing would read every shard |
| Boundaries from a hash of the name | Ordered, but chosen names can avoid every boundary, so a shard has no size bound. A positional cap restores the bound and makes an incremental edit cascade |
| Radix node per byte, one child per byte value | Ordered and bounded, but 65 entries under 52 initials become 52 tiny objects |
| **Radix node per byte, halved by bit until a part fits** | Ordered, at most 256 children, depends on the entries alone. A shard is exactly the tree that a directory of those entries would have, so an untouched shard is reused unread |

A leaf holds 64 entries rather than 128, because every land hashes the leaves on its path and the p99 directory has 50.
An edit among 150,000 siblings writes under 8 KB and its diff reads under 20 trees (`TreeEditorTest`). A property test checks
that any sequence of edits gives the root of a fresh build.

## Smaller choices

- **Directory entries carry file count and bytes.** Both follow from content. A cache uses them to size an upstream request
  before it walks, and a checkout for its progress.
- **A chunk is a blob.** A large file needs one new kind, the manifest, and chunks are cached and verified like any file.
- **Trees and changeset headers are not compressed.** They are mostly digests, and they are on the serial path of a land.
- **Content is reachable only through `StoredObject.decode`, which hashes it.** No caller can forget to verify. The cost is
  that a process that both caches and consumes an object hashes it twice.
- **Path order treats `/` as the lowest byte**, so a directory's paths are contiguous and `e-x` does not fall between `e` and `e/c`.
- **A copy source's changeset may be absent, meaning the parent.** An importer pipelines commits and cannot know the parent's id.

## Wrong guess

The editor recursed once per path component, on the assumption that 2,048 frames fit any stack. A legal path of 2,000
components overflowed 1 MB, and the editor became iterative.
