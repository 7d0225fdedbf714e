# A worker's heap, descriptors and positions at their limits

All runs had one broker per site, and shared three vCPUs among brokers, workers and clients. So their times show only whether the system converges. Each figure is from one run.

| Load | Result |
|---|---|
| 5 million positions at two workers, a kill and a return | [The refused positions were forgotten](bugs/refused-positions-are-forgotten.md). |
| 300,000 positions with connected sites, and their move | [The estimate was up to 45% too low](bugs/growing-groups-exhaust-heap.md). |
| 10,000 simultaneous start gates | [They took 10,000 descriptors](bugs/bursts-exhaust-descriptors.md). |
