# core-2, core-3. A land is decided across a change of leader

**Found by.** An independent tester of the core (a model).

**How it showed.** A deposed leader gave a final 409 for a key that its successor had landed. After leadership left and returned, one key landed on a branch and on main.

**Cause.** The check of the key holds only while this store leads, and only lands of drafts were tied to a term, and only when they were proposed.

**Fix.** Every land is tied to the term in which its attempt began. It is neither proposed nor rejected in another, but repeated.

**Cost.** A land that spans an election is checked again. Not measured.

**Test.** `BranchTest`.
