# The retention alert was 10 minutes late for a worker's first partition

**Found by** an independent test of the operator's tools.

**Cause.** A worker without a limited partition exports the margin +Inf, and `predict_linear` returns NaN while its range has such a sample.

**Fix.** The rule extrapolates only finite samples, of workers whose current sample is finite.

**Test.** `monitoring/alerts-test.yaml`. **Cost.** The rule has a subquery.
