# `check` passed for a site without workers and with an open loss

**Found by** an independent model's test of the commands.

**Symptom.** With its only worker stopped and the incident `offsets_deleted` open, `check --site` exited with 0.

**Cause.** Absent workers always counted as a site before its first start, and incidents came only from the workers.

**Fix.** If the site has a catalog and no worker answers, `check` fails, and lists the stored incidents. A site whose workers have never started still passes with a warning, because the installation runs `check` first.

**Test.** `SecuredDeploymentIT`, after it has stopped a worker.
