# Services, and messages that gain fields

## The problem

A new RPC touched `Repository`, `Rpc` and six implementations: `resolveGitCommit` took 17 files and 209 lines, almost all of them forwarding. Decoders rejected
trailing bytes, so a message could never gain a field, and three places recognized an old peer by the text of its error.

## Carrying a call

| Option | A new RPC costs | Drawback |
|---|---|---|
| An interface for each capability, like `DraftService` | An HTTP proxy, a cache's proxy, a follower's routing, and entries in `Rpc` | The same forwarding, in other files |
| That interface behind `java.lang.reflect.Proxy` | The interface, its codecs, and a list of all interfaces for the server | Classes generated at run time in every command's JVM; a cache decodes and encodes again, and so drops fields that it does not know |
| **One opaque call, `Repository.callService`** | A `ServiceMethod` constant, and one `addHandler` in the store | A call inside a store is encoded too. The access log shows the kind, not the method |

With an opaque call, a cache needs no list of services, and forwards those of a later release. The call's kind is in its path, since admission control chooses a class before it
reads the body. A client chooses that path, so the registry checks it against the method: otherwise a write sent as a lookup would skip the token check and run on a follower.

A 0.6.0 node answers an unknown path with 404, which also means that an object certainly does not exist. The client told them apart by the message. Now a method's
`not_found` travels inside a 200, so a 404 always means a node without services.

Reads carry their `Caller` too, which read permissions will need.

## Encoding

| Option | For | Against |
|---|---|---|
| Protobuf, which the Raft library already brings | Fields can be removed and reordered; other languages | The SDK would gain a jar of 1.9 MB, and the build `protoc`. Every id, path and query would need a second encoding beside its `writeTo`. Its parser does not report its allocations, which admission control charges as they happen |
| JSON, through Jackson | Readable | Ids double in size; no charging either |
| **A length, then fields in order** | 20 lines in `Encoder` and `Decoder`; every existing codec works inside it | Fields can only be appended |

Only Piton's own nodes and SDK speak this protocol, and the upgrade has a fixed order, so appending is enough. None of the options was timed: the messages are small, and the choice
did not depend on speed. Log entries and objects stay strict, since a replica that skipped a field would diverge.
