# Workers of one site with different files

## Problem

A second team started workers with its own file against East's cluster. They joined the first team's group and took half of its position shards. Four of eight groups
then had no position, and `status` showed no problem, because only sites compared their files.

## Options

| Option | Verdict |
|---|---|
| Only report `config_mismatch` | The groups still have no position. |
| The newcomer exits | A Kubernetes rolling update with a new, immutable ConfigMap would never finish. |
| The newcomer asks its peers before it joins | After a site's restart it would wait for dead peers, which adds to the checkpoint age. |
| The majority's file wins | A second team with more workers would stop the first deployment. During a reload, shards would move twice. |
| **The assignor gives no shards to a newcomer that matches no active worker** | Chosen. Every JoinGroup carries fresh digests, so it adds no round trip. |

A worker rejoins when its own file changes while any worker is on standby. That condition is a level, so no order of reloads leaves a worker on standby after the files agree.

## Costs and remainder

- A rolling restart with a changed file moves all shards to the last worker with the former file, and then to the others at once.
- An active worker whose file is edited to differ keeps its shards. `config_mismatch` names it after 10 s.
- Workers of `023d4171` send no digests when they join, so they are only reported.
