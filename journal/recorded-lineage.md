# A draft records its lineage

**Problem.** A rebase searched messages for `This reverts changeset `, so a sentence in a user's message turned a copy into a rename and moved an
edit into another file (M49). A request that omitted `as_author` had the bytes of a request to restore a discarded draft (M39). History named only the
author, which is free text (D50), and nothing could keep a reviewed-away secret of a lower draft off main (D49).

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where do the facts go? | `Description.extensions`: `proposer`, `predecessor`, `rewrite`, `reverts`. No new object format, and a land copies them | A table in the store: a merge on a cache would need a round trip for each changeset that it reads |
| How is an earlier revert recognized? | It has no `proposer`, came from a draft, and its whole message has the generated form | Ignoring them: a stack on a reverted land would silently lose that draft |
| `as_author` | Three values. Omitted, it still accepts a changed required path and corrects a resolution; only `true` restores | A default of false: every author's rebase after a `require_unchanged` conflict would have become a 409 |
| The proposer of an earlier land | Read from the draft index, in one batch, on the store for a blame | The landed draft's subject, which is the queue's after a rebase |
| The proposer in a blame | A field of each origin, under a new RPC name | Reading each origin's changeset on the host: one more round trip for every cold blame |
| A squash | One log entry, which lands the net change and marks every draft of the stack | Publishing a squashed draft and landing that: a conflict would leave the stack replaced, and `require_open` could not hold |
| Who may amend? | The proposer or an admin | Anyone with the scope: `proposer` would then vouch for another subject's content |

**Cost.** A landed draft grows by its proposer's name plus 10 bytes. `show` of a draft reads the draft index; if no store answers, `state` is null.
`log`, `show` and `blame` of a changeset that an earlier release landed from a draft need a store.
