# N19. Concurrent large checkouts fail on a small host

**Symptom.** Of 32 checkouts of 30,000 files on a host with a 256 MiB heap, 10 exited 4. The host logged all 32 with status 200.

**Causes.** Each job buffered 20,000 index entries, about 10 MB, so that a speculative download could be corrected, and charged them bit by bit to a budget of 32 MiB.
Jobs held a part and waited for the rest until their deadline. A job that waited 2 s for its disk was dropped, and started again.

| Option | Result |
|---|---|
| Reserve the 10 MB at once | Three jobs at a time |
| Stream the index only without speculation | A selection of many paths shows its size late, and then discarded up to 10,000 written files |
| **Always stream, through a window of 768 KiB (`StagedIndex`)** | Chosen. A correction reads the written index back and merges. The window fits in the 1 MiB that a download already reserves, and holds all of a small job |

- **Waiting.** A large job sends heartbeats while it waits for a slot or for memory. Its deadline follows the last progress of any large response, so it
  outlasts a long queue, but still fails within 8 s of an outage. A fixed longer timeout would do neither.
- **Size** counts 16 KiB for each file, so a job of many small files also leaves the class of small jobs. With 4 KiB, 32 jobs of 2,900 files stayed in it and held all its memory.
  A job of 300 files that started with them took 0.28 to 5.1 s, median 1.07, and now 0.28 to 1.25 s, median 0.36. Those are 5 runs each at a load average near 200, so they show only the direction.
- **A reused workspace** reserves the memory of its lists before its scan, and not in the middle.
- **The log.** The response's status is sent before the outcome is known, so the command reports its failure to the request. The job now also reads
  the end of the response before it exits: without that, 18 of 32 successful jobs were logged as aborted, and with it none. A 0.6.0 launcher can still be.

**Tests.** `DownloadTest.largeCheckoutNeedsNoMoreThanItsReservation` and `correctsAnIndexThatWasAlreadyWritten`, `WaitingInTurnTest`,
`HostedJobTest.requestLogHasTheFailureOfAJob`. `piton sim bench --sections workspaces` runs the 32 jobs.
