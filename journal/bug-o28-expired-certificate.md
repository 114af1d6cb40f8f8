# O28. An expired node certificate keeps reading

**How it showed.** A connection and a feed that a node had opened before its certificate expired still returned main and new content 16 s after it.

**Cause.** Only the TLS handshake checked the expiry, and connections between nodes last for months. A feed from a node skipped the check of each event.

**Fix.** `Authenticator.identifyCaller`, the one place that checks a token, first checks the certificate by the same clock. `/healthz` does too, so that probes
renew idle connections. On the Raft port each frame is checked in both directions, since a leader sends its log over a connection that it opened itself.

| Choice | Why |
|---|---|
| Close the connection, and send no 401 | Every correctly renewed node reaches this point once a year. It repeats a request without a response, but would pass a 401 on to a job |
| Close it also while the time is in doubt | A 503 would keep a renewed node on its old connection until the stores have a majority again |
| Raft uses the local clock | Its handshake does, so a store whose clock is past the expiry was already cut off at its next reconnection |
| No session tickets | A resumed session has the certificate of its first handshake, for up to a day. A renewed node would have been disconnected in a loop, and a stolen certificate could reconnect to the Raft port |

Invalidating the client's sessions on renewal was rejected: it does not cover a node of 0.6.0, or a thief. A node that restarts has new ticket keys, so resumption never helped
with the only mass reconnection.

**Cost.** A clock read for each request and frame, and a full handshake when an HTTPS client reconnects.

**Tests.** `CertificateExpiryTest`, `FrameChannelTest`.
