# When a damaged store may discard its state

A store that cannot open its database or log can start empty, since the recovery gate makes an empty disk safe. Doing that
unconditionally has one bad case: a fault that damages every store, such as a bug, empties all of them. The gate cannot tell that
from a first start, so the cluster would serve the empty changeset as main. That is a wrong answer.

| Condition for discarding | Outcome |
|---|---|
| A peer answers a read of main | Deadlocks after a restart of all three stores, because the peers' gates wait for the damaged one |
| One peer is running | That peer may lack a change that the two damaged stores had acknowledged |
| A majority of the stores are running | Chosen: every commit quorum includes one of them. It needs no leader, since a store listens as soon as its state is open |

The price is that two damaged stores of three wait for an operator. The state is moved aside with one rename, and the node restarts
inside its process, so recovery needs no supervisor. `NodeLifecycleTest` covers one damaged store and three.

## A damaged disk cache that closes

`DiskCacheTest` failed once, on an idle machine, after 30 s of restarts that never recovered. The writer thread looks for damage
every 200 ms, so a cache that closed sooner kept the damaged files. It now also deletes them when it closes. The test then passed 5 of 5 times.
