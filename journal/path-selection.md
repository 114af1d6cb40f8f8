# Memory of a path selection

## Problem

`PathSelection` was a trie with one `TreeMap` per component. A component takes 2 bytes in a request, so a 16 MiB fetch of
paths with 2,040 components made 8 million nodes, more than a host's 256 MB heap. Its `toPaths`, and `TreeDiff`, also
recursed once per component.

## Options

- Limit the components in a request. Not built: the trie would stay as costly for the store's and the workspace's own large
  selections, and any limit that protects the heap refuses legal deep paths.
- A range view over one sorted array. Chosen. Path order keeps a directory's paths contiguous, so a child is two binary
  searches and a prefix length. `PathSelectionTest` builds a selection of 4,096 paths of 2,041 components and allows 1 MiB of
  allocation. The cost is one small object per `getChild`; walk speed was not compared.

The view does not help against many short paths: each is three objects, about 64 bytes by estimate, for 2 bytes of request.
So a fetch also has a limit of 500,000 paths over all its wants, the size of the largest change, checked while decoding.

`TreeDiff` keeps its open directories in a deque, as `TreeEditor` does. The test compares a path of 2,048 components on a
256 KiB stack, because SDK users do not have the launcher's `-Xss4m`.

## Depth through a cluster

`DeepPathTest` reads a path of 2,048 components through every tier. In one run on a shared machine (load average 135 on 32
cores), the first diff on a cold host took 8.65 s and the next 0.31 s. The cause was not traced; a round trip per level would
explain it. List, grep, archive and blame then took under 0.3 s, and a checkout 2.5 s.
