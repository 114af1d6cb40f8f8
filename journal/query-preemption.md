# Long queries and the slots that they hold

A diff, grep, rebase or revert runs in a `query` slot, which is also its reservation of 100 MiB. A default host has two. A grep page
ends after a second, but a patch or a rebase runs for as long as its input requires, and a patch also for as long as its client reads
64 KiB every 2 s. Two such requests made every other query of that host a 429.

Only the chosen option was built.

| Option | Result |
|---|---|
| A total deadline | Any value refuses some valid patch, also on an idle node, and no retry helps |
| Time slices: a long query lends its slot | It keeps its memory meanwhile, so the slots no longer bound the heap |
| One slot reserved for other subjects | Halves a host whose jobs share a token, and does not help those jobs |
| **Preempt under contention** | Chosen. Nothing changes while no query waits |

A query that has held its slot for 6 s is ended when another waits, which is within that waiter's 7 s. Three rules keep long queries
possible:

- The oldest half of the slots is exempt, so the oldest query always completes, and a retried one becomes the oldest in turn.
- A subject takes a slot only from itself or from a subject with more. Otherwise one that resubmits could end another's only query forever.
- A free slot goes to the waiting subject with the fewest. With round-robin, the preempted subject's backlog could take it first.

The cost: on a host with two slots, a third query ends the newer of two that both need over 6 s, and that one's work is lost.

In one run on a default host, two clients read a 32 MB patch at under 2 MB/s each, and a third then sent a grep. Before, the grep got a
429 after 7.0 s. Now it got its answer after 5.6 s and the next grep after 0.05 s; the older patch completed, and the newer was aborted.
