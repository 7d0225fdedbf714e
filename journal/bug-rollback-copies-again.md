# MirrorMaker 2 copies records again after a rollback

Open; no fix was attempted. Found by the [migration test](mm2-migration.md).

It resumes from its own stored progress, which workers never advance. Doing so needs Write on another program's offset topic, and an exact value is known only after all workers have stopped,
so it would be a new command. `MigrationIT` expects the comparison of that progress with the copy's end to fail.
