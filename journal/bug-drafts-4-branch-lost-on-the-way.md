# drafts-4, adoption-1, adoption-14, drafts-10, drafts-14. A branch's change becomes one for main

**Found by.** Independent testers of drafts and of the guides (models).

**How it showed.** The documented resolution of a conflict, an MCP proposal, a refused `land --branch` and a replayed key each gave a draft or a workspace for main. MCP could neither rebase nor land a branch's draft.

**Cause.** Each passed on a changeset id alone. A new branch's tip is a changeset of main, and an imported one records no branch.

**Fix.** A conflict's `onto` and an MCP result's `changeset` are `branch:NAME:ID` if the request named a branch. MCP's `rebase` and `land` use the draft's branch. A rewrite without a branch cannot cross between main and a changeset off main. `land --branch` commits for that branch, and a replay never moves a workspace to another.

**Rejected.** Inferring the branch from the refs that reach the base, since several may. A `branch` argument in MCP, which an agent can forget.

**Cost.** The SDK of 0.7.0 parses `onto` as an id, so a node still sends that to a request with the SDK's headers. An SDK program must use `getOntoRevision()`. A draft on an imported tag off main needs `cherry-pick` to reach main.

**Test.** `DraftTargetTest`, `RefsTest`, `McpTest`.
