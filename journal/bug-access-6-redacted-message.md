# access-6. A redacted blob that is also a message

**Found by.** An independent tester of access (a model).

**How it showed.** A blobless clone had the secret in its log, and `GET /v1/log` and watches failed for everyone.

**Cause.** A long message is a blob. Queries read it through the guard, and Git commits and the draft index past it.

**Fix.** Queries and the draft index show a placeholder. `RedactedCommits` refuses such a commit to a pack and to a client's lookup. No write may have the message, and the tip's own cannot be redacted.

**Rejected.** Refusing the redaction would leave the secret readable. A placeholder in Git would change the commit's id.

**Cost.** With any redaction, a pack reads the changeset of each commit over 1 KiB; not measured. Git cannot fetch history across that commit.

**Test.** `RedactionTest`.

**Follow-up.** An independent tester of these fixes (a model) found that the command could no longer resolve `git:COMMIT` of such a commit (faccess-4). It now asks for the changeset alone. An existing clone of a view at that changeset can fetch again, but must do so before it pushes.
