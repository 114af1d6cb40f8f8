# write_limits-4. The land of a stack of large drafts gets a false "no quorum"

**Found by.** An independent tester of the stores' limits (a model).

**How it showed.** With stores 80 ms apart, 40 drafts of 300 files got that error after 24 s, and then landed.

**Cause.** Each round of staging waited for a commit for each draft, and all six rounds ran although none was shorter.

**Fix.** A round waits once for each 4 MiB of trees, and reads those that are pending from memory. The rounds end when a small gap stops shrinking.

**Cost.** Each store may apply a last gap of up to 256 files. Not measured.

**Test.** `LargeLandTest.stagesStackWithoutAnEntryForEachDraft`.
