# A lagging target never gets records that only another target holds

Mostly fixed; see peer-copies.md. Found by an independent test, in which 3,700 records stayed at East after North had lost its disks.

Records travelled only from their origin. A target now asks its peers. It remains open where the peer is unreachable at a gap, or cannot prove that its records are the next ones.
`SurvivorSimulationTest` counts the seeds with such a miss by trigger (`OpenMiss`), and expects some to exist.
