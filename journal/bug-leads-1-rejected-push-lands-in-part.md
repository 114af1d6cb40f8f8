# leads-1, git_remote-10, git_remote-9. A push and its drafts disagree

**Found by.** Independent testers of Git and of earlier leads (models).

**How it showed.** Git reported a conflict, and the queue landed the push's first commits. A push of an abandoned draft's commit reported a draft.

**Cause.** A land of several commits listed them as open drafts, and abandoned them after a refusal. A push without new commits checked nothing.

**Fix.** The commits are staged as `land_only` drafts, which are never listed. Their subject alone can land them, and they land as its direct changes do. A push for review checks the state and the branch of the draft that it names or builds on.

**Rejected.** A new request type, which caches of 0.7.0 cannot decode; the mark travels in the draft key instead. Listing the drafts as superseded, which still shows them in a watch.

**Cost.** While the leader runs 0.7.0, a node of 0.8.0 refuses a direct land of several commits as unavailable. The changesets of such a push name no draft. A refused push leaves its staged drafts in the store, as before.

**Test.** `PushTest`, `DraftTargetTest`.
