# A gateway that restarts while its standby site is dark serves no records, and is ready

Fixed if the active site reaches any peer; otherwise it is refused. **Found by** an independent test of clients under faults.

**Symptom.** With the route `[north, east]`, East dark and an earlier broker restart at North, a restarted gateway delivered nothing for 60 s, and `/ready` answered 200.

**Cause.** A gateway withholds origins until something would reveal a restore. It counted only the route's sites, which it reads itself, and its status ignored that wait.

**Fix.** A peer whose checkpoints reach the site's workers counts too, because it also sends them the history that a restore has lost. Until there is evidence, `/ready` fails and names the command.
Without any peer, a restore and a restart of the brokers leave the same bytes, so the operator's `switch --force` must decide.

**Test.** `OriginAdmissionTest`, whose `restartedSiteServesItsRecordsWhileAllPeersAreDark` is expected to fail.

**Cost.** One status query per second while the origins are withheld. A load balancer that follows `/ready` then stops the gateway's producers too.
