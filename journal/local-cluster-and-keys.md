# Local clusters, deployment and keys

## One provisioner

`cluster up` and `deploy` both build a `Topology` and pass it to `NodeProvisioner`, so every local test runs the TLS
and token setup that production gets. The provisioner writes only what differs. That one property gives adding a
node, certificate renewal and the report of which machines need a restart.

## Ports

Binding port 0 and closing it returns an ephemeral port, which any outgoing connection may take while a node is
down, and fault tests keep nodes down for long. Random ports below the ephemeral range avoid that, but two clusters
of 23 ports among 22,500 collide with a probability of about 2.3% (computed), because neither has bound anything
yet. Clusters therefore claim 32-port blocks with a symlink to their directory, under a file lock. Deleting the
directory frees the claim, so nothing needs cleaning up after a crash.

## Is the node running?

`ProcessHandle.isAlive` is true for a zombie, which lasts forever in a container whose first process reaps nothing.
`/proc/PID/stat` gives the state, and with the boot id a start time that identifies the process, so a reused pid is
never signaled. A zombie leader counts as running until its other threads are gone, since they hold the ports.

The default cluster was ready in 11 to 13 s on a shared 32-core machine, and restarted in 52 s on two of its cores
at a load average above 50. The timeout is 3 minutes.

## A cache may delete its directory

A cache drops its state on another epoch. Pointed at a store's directory by mistake, that rule would destroy a
replica. Store state is in `store/`, cache state in `cache/`, and only the latter is ever deleted.

## Tokens

ES256 was chosen over Ed25519 because Nimbus needs another library for the latter. A verified token is cached, and the
cache belongs to the loaded key set, so removing a key revokes cached tokens with no invalidation code. An unknown
key id checks the file at once; otherwise a token issued just after a rotation would fail for up to a second.

Nimbus's Base64 decoder ignores foreign characters and unused bits, so several strings carry one signature. The
verifier accepts only the canonical encoding, and a test alters every character of a token.

Rotation and revocation are two commands. With one, every job would fail between the new key and its new token.

Bolt, the Raft transport, takes its key store as a system property, so the reloading key manager does not cover it:
renewing a store's Raft certificate takes a rolling restart.
