# A change that needs a restart blocked later exclusions and budgets

Found by a review of the documents. After a change of the local Kafka properties, `ConfigReloader` discarded each later version of the file. It now keeps only
the settings that need a restart, and applies the rest. Test: `ConfigReloaderTest.appliesAnExclusionBesideAChangeThatNeedsARestart`.

An independent test of the tools suspected a second cause: a change with the same size and modification time was never seen. The watcher now compares the content,
which costs one read of the file per 400 ms. Test: `appliesAChangeThatKeepsTheSizeAndModificationTime`.
