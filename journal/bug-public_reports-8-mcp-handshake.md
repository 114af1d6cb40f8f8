# public_reports-8, assumptions-10. `piton mcp` never answers an early request or a batch

**Found by.** Independent testers of public bug reports and of assumptions about libraries (models).

**How it showed.** A ping before `notifications/initialized` had no response in 30 s. After agreeing to revision 2025-03-26, the server answered a batch with a parse error.

**Cause.** The SDK holds every request until that notification, and knows no batches.

**Fix.** `LineTransport` completes the handshake itself once `initialize` is answered. Before that it answers pings, and refuses other requests. It runs a batch's messages in order, and writes their responses as one array.

**Rejected.** Not offering 2025-03-26, which was the first attempt: a client that knows no later revision would then disconnect.

**Cost.** None known.

**Test.** `McpTest.answersEarlyRequestsAndBatchesWithoutTheNotification`.
