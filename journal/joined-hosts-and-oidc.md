# Hosts that join, and the exchange of OIDC tokens

## Problem

Each host needed a `piton deploy` beside the authority's keys, which took 37 s for the 1,001st. CI systems could not use their own identity.

## A host without a certificate

| Option | Verdict |
|---|---|
| Put the authority online, and issue certificates | Rejected: it can certify stores, and a certificate cannot be revoked |
| The host's token in `Authorization` | Rejected: a forwarded write needs that header for the job's token. The region would then take the host for a client, and skip the checks of epoch and history |
| **A header of its own, `Piton-Host-Token`, wherever a certificate counts** | Chosen. A bad one is a 503, so that a job does not take its own token for invalid |

A joined host accepts any certificate of the deployment's authority with the role `region`, whatever address it names. The alternative was an alias in the topology, and new certificates for each load balancer.
The role is as strict, since the authority signs for one deployment. It also lets the host resolve a name itself and treat each address as a node, with hedging and failover.

Each host reports to one region cache every second, and `cluster status` merges those lists. The stores learn nothing: five joins, each with a checkout, cost them five reads of main and no other request.
From the start of the process to the end of a first checkout of 197 files took 2.0 to 3.2 s at a load average of 50 to 80, of which 1.4 to 2.5 s passed before the socket existed; pinned to one core, 2.1 to 2.9 s.
A one-core host serves during its warm-up, but reports ready only after it.

A joined host's connections are charged to the region's budget like a client's, since whoever has the token can open any number. That has not been tried with hundreds of hosts on one cache.

## Continuous replacement

Two runs of `sim run --jobs container`: 3 stores, 3 regions, 3,000 files, and 44 jobs and 6 lands a second for 140 s. From second 50 a host was due for replacement through `--join` every 0.6 s, 100 in all.
Other work kept the 20 cores at a load average of 130 to 260, so a replacement took 8 and 17 s at the median, and latencies mean nothing here.

| | 12 hosts, all loaded and all replaced | 3 loaded hosts, and 21 that are replaced and then run one checkout |
|---|---|---|
| Jobs; failed; promises broken | 6,037; 0; 0 | 6,137; 0; 0 |
| Joins; failed | 100; 0 | 100; 0. They ended within 74 s, which is 81 a minute |
| The stores' requests a second: before; during; after | 52; 32; 52 | 51; 48; 50 |
| The stores' cores | 0.60; 0.38; 0.50 | 0.63; 0.45; 0.47 |
| Objects fetched from the stores a second | 4; 10; 11 | 8; 10; 1 |
| The stores' responses, kB/s | 164; 167; 169 | 169; 329; 294 |

The first design hides the stores' cost, because jobs that wait for a host then share their reads of main. In the second, requests and CPU time do not show the joins; the bytes rose and stayed high after them, for an unknown reason.

## Who signs an exchanged token

If only the stores signed, their outage would end all reads after 15 minutes.

| Option | Verdict |
|---|---|
| A signing key for each tier, with a ceiling in `token-keys.json` | Rejected: new secrets to deploy and rotate, and none in an upgraded deployment |
| **The key of the node's certificate, which the token carries** | Chosen. The certificate's role is the ceiling, so a stolen key signs no more than its machine could already do |

The token grows to 1.2 KB. A node verifies each certificate once, and each token once. TLS 1.3 signs a string that begins with 64 spaces, so no handshake's signature is a token's.
The cost is that `token revoke` ends no exchanged token. Each names its rule and the rule's version instead, so `trust remove` does.

An exchanged token has the issue time of its OIDC token. With its own, a cache that had not yet learned of `revoke --subject` would have turned a leaked OIDC token into one that escapes the revocation.

One exchange at a region cache took 2.5 ms for reading, and 10.8 ms through the stores, at a load average near 200.

## Requests without a token

The body has at most 16 KiB, and waits in the class of watches. A token of an unknown issuer or audience is refused before it counts toward the rate limit. A forged token of a known one does count: 16 threads of
those got 474 refusals and 676 429s from a host in 5 s, and a valid token got a 429 meanwhile. So a job can deny exchanges to its own host, but cannot slow its reads or load the stores.
Keys are downloaded only from an issuer that a rule names, at most every 5 s.

## Not run

`deploy/Containerfile` and the DaemonSet: the test machine has no container engine. The claims in the tests follow the documents of GitHub, GitLab and Kubernetes, but no real issuer was contacted, so no download of keys used TLS.
