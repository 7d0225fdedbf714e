# Relaying checkpoints

## Problem

Each site sent only its own checkpoints. Two histories then left a group without a position, so that it reset to `latest`:

- North's cluster is rebuilt empty. East and Harbor hold the checkpoints of its idle groups, but never send them back.
- A group starts at North while Harbor is cut off, North goes dark, and the link returns. Only East has the checkpoint.
  A rewind during the outage was lost in the same way.

Six of the seven tests in `CheckpointRelayTest` fail without the relay. The seventh checks that it revives no deleted position.

## Options

| Option | Verdict |
|---|---|
| Every site always sends all current checkpoints | Not built. With three sites it triples the rows, on a link whose target is 2 Mbit/s. |
| A site adopts a checkpoint that its source's snapshot lacks | Not built. An incomplete catalog at the source looks the same, and the adoption would supersede a running consumer. |
| A site relays the unchanged checkpoint when its source may have lost it or is dark | Chosen |

A relayed checkpoint keeps its generation, so the merge rule is unchanged. The receiver takes it only if it is later than
its own copy, and never over a local commit. Relaying is therefore safe at any time, and the triggers only limit its cost:

- A shard requests the return from its creation, or from a detected restart of the site, until it has imported every other
  site once. The flag is stored, so a takeover neither loses nor repeats the request.
- A dark site's checkpoints are forwarded once, 6 s after it became the only silent site, to a target whose polls show that it
  lost that site more than 3 s earlier. A site that goes dark for all at once thus causes no snapshot. The times are not
  stored, so a takeover during the outage does.

A regained offset is not refreshed. It would otherwise never expire, because the commit whose expiry retires a checkpoint is gone.

## Limits

- Two unreachable sites once prevented the relay. A target now asks each site to relay while any other is silent, which `CheckpointRelayTest` shows with a fourth site.
- Two former limits are [fixed](bugs/last-version-not-relayed.md): a version from the last 3 s, and peers that connect at different times.
