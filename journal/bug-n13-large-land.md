# N13. One valid land of 480,000 files ends a host

**Found by.** A reviewer of the project's records (a model).

**How it showed.** A land of 55 MiB, with one character outside Latin-1 in each path, ended a host of 256 MiB.

**Cause.** A body above the budget ran alone without any limit. Such paths take two bytes a character, and the encoder for the upstream held up to three times its result.

**Fix.** The parser charges paths at their size in memory. Past 5/8 of the heap the request gets a 413. What it holds above its budget is taken from the other budgets, with a 429 if they hold it. A large message is measured first, and encoded into one array.

**Rejected.** A limit of a quarter of the heap would reject 500,000 ordinary files on a default host.

**Cost.** A message above 8 MiB is encoded twice. That land needs a larger heap than 256 MiB.

**Test.** `StoreMemoryTest.landAboveTheHeapOfHostIsRejected`.
