# Answers that cannot look complete

## Problem

A failure in mid-stream closed the connection, and the docs concluded that a truncated answer never looks complete. That holds
only if the body has a length or is chunked. After `Connection: close`, which Python's `urllib` always sends, Jetty ends a body
of unknown length by closing the connection, and HTTP/1.0, nginx's default towards an upstream, has nothing else. GNU `tar`
accepts the end of its input at any entry boundary, and the response buffer is a multiple of 512 bytes. So `tar` exited 0 with 3,807 of
40,000 files. The existing test used the JDK's client, which keeps connections alive and so got chunks.

## Options for HTTP/1.0

| Option | Why not, or why |
|---|---|
| Compute the length in a first pass | Doubles the cost and delays the first byte of a large archive past the deadline. `urllib`'s `read(n)` also ignores a short `Content-Length`, so behind nginx the fault would remain for that client |
| End with a TCP reset | A Unix socket has none, and a TCP proxy turns it into a normal close |
| Write an invalid tar block on failure | Does not cover a killed node, or a patch |
| **Refuse archives and patches, and name the remedy** | Chosen: right for every client, at the cost of one line of nginx configuration. It does not depend on the size, so it shows on the first try |

HTTP/1.1 bodies of unknown length are always chunked. JSON over HTTP/1.0 is serialized twice to get its length. Watches and
fetches mark the end of each message, so they are still served; `X-Accel-Buffering: no` makes nginx pass each event on. An abort
of a plain TCP connection is also a reset, which is what makes `urllib`'s `read(n)` fail on a truncated file.
`StreamedAnswerTest` runs curl, `urllib` and nginx.

## A watch's position

The position was only in a comment, so an EventSource that reconnected before its first event sent no `Last-Event-ID`, and a URL
without `after` then started at the new tip. A message with an `id` and no `data` sets that header and dispatches no event.

## Entry times

An imported changeset has its author's time, which a rebase in Git leaves far before its parent's, so entries now have the
committer's. No time in the archive can make a reused directory right: a commit can be older than the last build, and deleted files stay.
The recipes therefore empty the directory and use `tar -m`.
