# M23. On a cold host, a rebase, a revert and a long listing take one request for each directory level

**Found by:** An independent tester of the clients (a model).

**Symptom:** The count of upstream requests grew with the depth: for a listing, from 18 at depth 15 to 63 at depth 60.

**Cause:** A draft's change was found by comparing two trees from the root. A listing read single trees as long as the directory
had more files than the page.

**Fix:** `Delta` takes the paths from the changeset's file list, and reads their old values in one walk. The comparisons for
renames use the hints of a diff. After six fetches for one page, `TreeScanner` walks a directory of any size, and `BoundedFetch`
cuts the response.

**Rejected:** Walking only below an only child leaves a chain with a `BUILD` file at each level. Always walking would read 3 MiB
of trees for the first page of every large listing.

**Cost:** A deep listing of a large directory may read up to 3 MiB of trees that its page does not need.

**Tests:** `TreeScannerTest.fetchCountDoesNotGrowWithTheDepth`.
