# N3. Requests with long lists of paths end a host or a store

**Found by.** An independent tester of the limits (a model).

**How it showed.** One `list-drafts` with 8 million paths ended a host. So did 32 `create-draft` calls of 1 MB with the permitted 500,000.

**Cause.** Lists were decoded before they were counted, and a body reserved three times its size, while a short path takes over 30 times its encoding.

**Fix.** `Decoder.readList` checks a maximum count first, and does not presize from it. The decoder meters every value of a binary write, and `ChangeParser` every path and file of a JSON one. `Ticket.addParsedBytes` grows the request's reservation, or answers 429.

**Rejected.** Counting alone leaves the permitted lists. Waiting for more memory while holding the body lets two requests wait for each other.

**Cost.** When the budget is full, a write that needs over three times its body gets a 429 without a wait.

**Test.** `StoreMemoryTest.binaryRequestsOfShortPathsAreCountedAndCharged`.
