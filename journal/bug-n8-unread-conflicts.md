# N8. Unread 409s of a large land end a host

**Found by.** An independent tester of the limits (a model).

**How it showed.** Six to nine clients that did not read a conflict of 100,000 paths ended a default host.

**Cause.** An error was encoded into one array and written after the request had ended, outside every budget and the stall rule.

**Fix.** `ApiHandler` streams the conflict of a land, a rebase or a revert on the thread of the request. The leader charges the paths of a draft, and a cache charges the response before it reads it and while it decodes it.

**Rejected.** Truncating the list breaks the promise of every conflicting path.

**Cost.** A shortage turns the 409 into a 429. A change and its conflict that together exceed 5/8 of the heap get a 413: by calculation, on a default host, over 280,000 paths of 90 characters that all conflict.

**Test.** `StoreMemoryTest.unreadConflictsAreChargedAndReadOnesAreComplete`.
