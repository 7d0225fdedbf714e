# `convert-mm2` refused its own output

**Found by** an independent model's test with `groups = billing, driver app`.

**Symptom.** The command exited with 2.

**Cause.** YAML needs no quotes around a value with a space or a leading hyphen, but the configuration reader refuses such a pattern as a malformed list.

**Fix.** The converter quotes every such value.

**Test.** `ConfigConverterTest.keepsAGroupIdThatNeedsQuotes`.
