# A broken path between two workers stops their checkpoints

Open; no fix was attempted. Found by reading `SiteImporter`.

A shard accepts checkpoints only from the owner of the same groups at the source, so that a former owner's delayed update cannot replace a newer one.
If only the path between those two workers is broken, their checkpoints wait without a bound, although the link is up and records take another worker.
The reported age rises. A worker that cannot reach the link's leader likewise gets no lease, and sends only its reserve.

`BrokenWorkerPathTest` shows the first case, and that the position arrives once the path is repaired. The lease has no test.

A fix would proxy the connection through another worker of the source, which needs a new link service, or move the shard to a worker that reaches its peer.
Restarting either worker can move the shard, but need not.
