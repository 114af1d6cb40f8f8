# Reading from the host's socket on the calling thread

## Problem

Jetty's asynchronous client, the code around it and the virtual threads' scheduler were 14% of the daemon's profile on a one-core host. Each answer
passed from a selector thread to the command's thread, again whenever the command had drained its buffer. That design serves hedging, and a
job with one `unix://` URL has nothing to hedge to.

## Options

| Option | Verdict |
|---|---|
| Jetty's low-level HTTP/2 client for every hop | Not built. It would skip about 7% of a host's profile, but replace the connection pools on which failover depends |
| A blocking HTTP/1.1 client for every hop | Not built. Each concurrent request to a region cache would need its own TLS handshake |
| **Blocking I/O for short reads from a single Unix socket** | Built. Jetty still generates and parses the messages. Retries and timeouts remain in `Dispatch` |

Lands, uploads and streams without an end keep the asynchronous client, so the rules for an unknown outcome are untouched.

## Measurement

On an idle machine the daemon took [1.0 ms less per checkout](host-request-cost.md#each-change-by-itself), or 5%, in each of six pairs. On a shared one it
took 4,170 and 4,110 ms a minute before, and 3,980 and 3,880 after, with 20% fewer context switches. The estimate had been 2 ms.

## What failed

- Telling Jetty's parser about the end of the stream raised an `AssertionError` when the stream ended within a header name. A node
  frames every answer, so the end of the stream is now always a failure.
- Starting the asynchronous client only on demand was expected to shorten a first command. In six alternating runs without a daemon,
  `piton cat` took 1,025 to 1,150 ms of CPU against 900 to 1,154, on a busy machine. It was dropped.
