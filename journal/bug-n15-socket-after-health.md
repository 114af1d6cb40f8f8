# N15. A node is healthy before its socket exists

Found by a model, in a system test on a loaded machine. `HostedFaultsTest` restarted a host cache, waited for `/healthz` on its port, and
resumed a job. The job could not connect to the unix socket.

## Cause

Jetty starts connectors in the order in which they were added. The socket came last, and its mode was set after all had started.

## Fix

The socket's connector starts first, and sets the mode as part of its start.

## Cost

None.

## Test

`HostedFaultsTest.outputResumesAtItsTipAfterTheHostIsKilled`, which failed once in two full runs. The cause was derived from that failure and the
code: no test forces the order.
