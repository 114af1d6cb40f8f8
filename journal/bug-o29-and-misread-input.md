# O29, misread configuration values, and arguments that Git users type

| Bug | Cause | Fix | Rejected |
|---|---|---|---|
| O29: a node whose token keys are all revoked reports ready | Readiness ignored the keys | It is not ready, and logs why, until its file has a valid key. A leader therefore hands over | Learning the new key from the upstream: a stolen node certificate could then mint tokens for everything below it |
| `cache_disk = 20` meant 20 bytes | A number alone is bytes | Below 1,000,000 it needs a unit, except 0 | Always requiring a unit: `deploy` has written plain byte counts into every `node.toml` |
| `"1.5 GiB"` was refused | Only integers | Fractions, and Kubernetes' `Gi` | `8G` and `1,5 GiB` stay errors: the first is binary for a JVM and decimal for Kubernetes |
| `address = "0.0.0.0"` became an upstream URL | One parser for addresses to bind and to connect to | Two parsers, also for `upstreams`, `url` and `raft_address` | Refusing a loopback address beside others: one machine may use both |
| `piton log -5` printed nothing | picocli takes a negative number for a parameter | It is `--limit=5` where that option exists, and a usage error elsewhere | |
| `piton grep X '*.java'` printed nothing and exited 0 | A path is exact, and an absent one only a warning | An absent path with `*`, `?` or pathspec magic is a usage error, in `log`, `diff` and `watch` too | Matching it as Git does: `app/[id].tsx` would then select other files. An absent path with brackets stays a warning, since CI scripts name such paths before they exist |
| `piton checkout` in an outage omitted `last_known` | The command printed only the exception's message | Every command prints it | |
| The request log omitted what a command read | The target of a hosted command or a fetch is constant | `changeset`, and with `--log-requests` `arguments` | Formatting arguments for every slow request: a fetch can have 16 MiB of them |

Reading every other value for the same kind found two more silent misreadings. The JDK reads `10.1.7` as `10.1.0.7`, and took `10.0.0.256` for a name. A path of `~/data`, `$HOME/data` or `unix:///x`
became a directory of that name beside the file. Both are now errors.

**Tests.** `StaleTokenKeysTest`, `NodeConfigFileTest`, `DeploymentTest`, `ReadCommandsTest`, `WorkspaceCommandsTest`, `JobDiagnosticsTest`.
