# Git's habits, and the MCP server

**Problem.** A stock agent's first commands failed: `grep -n`, `log -p`, `show ID`, `HEAD`, `main~1`. Some gave an empty result with exit code 0.
In a sparse workspace no search saw both the repository and the local edits.

| Question | Decision, and what was rejected |
|---|---|
| Where are `~N` and id prefixes resolved? | In `Revision`, so HTTP and MCP have them too. `HEAD` only in the commands, since only they know a workspace |
| Is `1234567` a sequence or an id's start? | Always a sequence. Trying both would resolve a future sequence to an unrelated changeset, once in 270 times at a million changesets |
| Is the first parameter a revision or a path? | A path if one of that name has ever existed, so `log 2024` keeps its meaning. An absent path that is a tag, a branch or other Git syntax is a usage error |
| `--stat`, `-S` and `-G` | Parse the patch. One parser then serves workspaces, hosts and remote nodes, with no new request. Counting in the changed lines gives the same difference as counting in both files. The cost is a diff for each changeset |
| `a\|b` | RE2 reads it as a literal, so an empty result with such an operator is a usage error. Translating it would break the patterns that mean the character |
| `grep` in a workspace | The region searches the base, and the command replaces the changed files' matches, with the same scanner. Without a JVM it is refused: searching main instead would silently miss the edits |
| The SDK's stdio transport | Replaced by `LineTransport`. Its source shows that it ends at a malformed line and drops pending responses at the end of input. Sessions, schemas and their validation are the SDK's |
| The SDK's 10 jars | In `lib/mcp`, in a class loader that only `piton mcp` creates |
| `propose` with `"base": "main"` | Refused. Content that was read earlier would overwrite later lands without a conflict |
| The key of `land` | Derived from the draft, since a model cannot be relied on to keep one across retries |

`GitHabitsTest` runs the same arguments with Git and Piton. `McpTest` runs the agent guide's task with the official Java client. The official Python
client 2.3.0 also ran the reading tools, and 50 calls at once; the server started in 2 s on a loaded machine without an AOT cache.
