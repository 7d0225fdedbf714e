# An expiring intermediate certificate was not reported

**Found by** an independent test of commands, as a lead.

**Symptom and cause.** `certificate_expiring`, which `status` and `check` show, read only the first certificate of the chain. Links would fail without warning when an intermediate one expired.

**Fix.** It uses the earliest expiry in `tls.certificate`. `tls.ca` is left out, because a bundle may keep a retired authority.

**Test.** `CredentialsLoaderTest`
