# search-8, public_reports-12, clients-11. A query fails, or finds nothing, for valid input

**Found by.** Three independent testers (models).

**How it showed.** `log -S --stat` exceeded the URL's limit. An MCP glob with braces, a glob in `exclude`, and a list with a mistyped path and a glob each gave a complete but wrong result.

**Cause.** The log sent every matching path in one request. Git's globs take braces literally, and only the clients checked a list's path.

**Fix.** The log requests its patch in batches. MCP expands braces, and excludes by globs too. The node checks the paths of an empty first page.

**Cost.** None measured.

**Test.** `RefsTest`, `McpTest`.
