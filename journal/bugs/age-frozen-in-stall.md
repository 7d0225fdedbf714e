# Lag and checkpoint age stood still while their thread was stalled

**Found by** a review of why the simulation saw too low an age after a takeover.

**Cause.** The position thread and the sink publish snapshots with ages, and readers took those as current. A stalled thread kept its last low figure. Even 100 ms of staleness could make
`ProgressTracker` believe that a shard had been measured after its takeover, and drop the stored age.

**Fix.** A reader adds the snapshot's own age: always for positions, and beyond two status intervals for the sink, whose lag would otherwise cross the 1 s of `current`.

**Test.** `CheckpointAgeStatusTest`, `StalledSinkStatusTest`

The simulation's oracle no longer adds 100 ms to a reported age. With both additions seed 475 passed, which hid [another bug](age-behind-pending-rewind.md).

**Remaining.** The position simulation has no `ProgressTracker`, so it still sees the age of a shard that cannot load start at its takeover.
