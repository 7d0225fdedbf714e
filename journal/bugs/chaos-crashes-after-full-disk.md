# A successful `chaos` run printed no verdict

**Found by** the first run with `full-disk` in which every promise held.

**Symptom.** `Device or resource busy` and a stack trace in place of the report.

**Cause.** Only a successful run without `--dir` deletes its directory. The full disk's tmpfs was mounted below that directory, and was unmounted afterwards.

**Fix.** Mount points are temporary directories of their own, which `MemoryDisks` deletes. The run's directory holds only symbolic links to them.

**Test.** `MemoryDisksTest`, which is skipped where the process cannot mount. **Cost.** None.
