# A loss at the end of a segment was listed after the next segment's gap

**Found by** seed 2063 of `TranslationSimulationTest`, in which a translation passed three records that the committing site never got.

**Cause.** `getGapsBefore` sorted gaps by copy offset alone. A retention loss has the same offset as a segment that directly follows it, and the search for unread records depends on their order.

**Fix.** A loss that ends within the previous segment comes first.

**Test.** `GapOrderTest`. Seeds 0 to 20,999 pass.
