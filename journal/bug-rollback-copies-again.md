# MirrorMaker 2 copies records again after a rollback

Open; no fix was attempted. Found by the [migration test](mm2-migration.md).

It resumes from its own stored progress, which workers never advance. Doing so needs Write on another program's offset topic, and an exact value is known only after all workers have stopped,
so it would be a new command. Advancing it periodically instead would still repeat the last interval, and could make MirrorMaker 2 skip records that a truncated copy has lost.
The duplicates of a killed or restarted MirrorMaker 2 have no fix: its records carry no origin offset, and a producer without a transactional ID cannot be fenced. `MigrationIT` expects the comparison of that progress with the copy's end to fail.
