# Acknowledging a switch made consumers repeat records

**Found by** an independent model's trial of the runbook.

**Symptom.** `switch` to the active site disconnected all clients, and groups repeated up to one commit interval.

**Cause.** Gateways reloaded the site for every generation, and the command removed the running members as if they were former ones.

**Fix.** Members are removed only when the route arrives at a site. A gateway keeps serving while the site, its arrival and the slots are unchanged.

**Test.** `GatewayIT.switchToTheActiveSiteDisturbsNoClient`.
