# The alert for a site without workers resolved itself after a day

**Found by** an independent test of commands, as a lead.

**Cause.** The rule knew a site only from the last day's samples.

**Fix.** The alert's own `ALERTS` series also counts as knowledge of the site.

**Test.** The last case of `monitoring/alerts-test.yaml`

**Cost.** The alert of a removed site no longer ends by itself.
