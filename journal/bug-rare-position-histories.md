# Two rare histories give a wrong position

Open; no fix was built. **Found by** [100,000 seeds of the position simulation](position-simulation.md) at fbf51744. `OpenTakeoverBugsTest` has both as scripted histories.

| History | Cause | Fix considered |
|---|---|---|
| A copy is deleted and recreated while a group's first translation is in flight (seeds 13410, 16530). The offset is past the log end for up to 0.7 s. | A commit names no topic ID, and a group without an offset gets no tombstone that would abort the transaction | Confirming the topic inside every such transaction would delay all first commits. The new copy stays empty for 5 s, in which both reset policies choose its start. |
| Retention passes a site's stored checkpoint but not its later translation, the shard is taken over, and the group starts there and rewinds (55249). The other sites fall back to that checkpoint, as `diverged`. | The successor derives a gap from the stored checkpoint, and a checkpoint from before a rewind lifts no gap | Letting it lift the gap would skip records after two rewinds at one site |
