# access-2, access-3, access-21. A subject changes another's draft and is not named

**Found by.** An independent tester of access (a model).

**How it showed.** With the SDK, any content labelled `REBASE` landed under the victim's name (access-2). With ordinary commands, a rebase onto a draft that had one of the edits, which was then amended away, removed that edit (access-3). A resolution by a client that sends no lineage had no editor (access-21).

**Cause.** The leader copied the sender's label into `editors`, and a merge without conflicts counted as the same edits.

**Fix.** `DraftAttribution` names every subject that adds a draft to another's change, unless the leader proves a plain rebase: equal author, message and guards, and the result of `RebaseVerifier`, which repeats the merge.
If a lower draft touches the same files, or the base moves backwards, the result must also merge back into its predecessor. A lower draft that is left out must be in the landed base.
A publication is refused if it continues an outdated version without naming its subject. A draft without a lineage counts the subjects of all earlier drafts of its change.

**Rejected.** Naming every subject that rebases would list the merge queue on each changeset. Relabelling an unproved rebase as a resolution would make a false alarm refuse the proposer's next rebase. Comparing sets of added and removed lines misses a reordering.

**Cost.** The leader repeats the merge of each foreign rebase whose files differ between the two parents; not measured. The check errs towards naming: the subject that rebases an amendment whose older version has landed, or that rebased with release 0.6.0, is listed as an editor. Drafts that 0.7.0 stored keep their labels.

**Test.** `AttributionTest`.

**Follow-up.** An independent tester of these fixes (a model) found that a lower draft which was resolved to main's content, and then dropped, took its editor with it (faccess-1), and that a queue was named if main had an edit of an upper draft (faccess-3). The editors of an omitted draft now pass to those above it, and lower drafts that are themselves plain rebases need no merge back. An edit that follows the rename of a draft, which a later one undoes, names the subject too (faccess-6).
