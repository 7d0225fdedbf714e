# A changed `${file:}` password was not reported

**Found by** an independent test of the operator's tools. The worker kept the former password, and `status` showed no `config_needs_restart`.

**Cause.** Only a change of the configuration file itself caused a reload.

**Fix.** Its version includes the modification times of the files that it refers to.

**Test.** `ConfigReloaderTest.reportsAChangeOfAReferencedFile`. **Cost.** One `stat` per placeholder and poll.
