# A site's age was low while its commit waited behind a rewind

**Found by** the position simulation, seed 475.

**Symptom.** Harbor reported 0.3 s for North and 22 s for East, while its offset reflected neither site's last commit.

**Cause.** A pending position held only the ages of the sites that win its merge. East's pending rewind had superseded North's commit.

**Fix.** It holds the age of every site with a checkpoint that is not passive.

**Test.** `PositionSimulationTest` no longer exempts the seed.

**Cost.** While a position is pending, a former site's age can rise with that of the current one.
