# Consumers that do not read their responses delay all others

Fixed. **Found by** a review of the code. It was shown in a test of the transport, and not with stock clients.

**Cause.** A response holds the shared budget until its client has read it, or for 30 to 60 s. A Java consumer without a group prefetches, and reads nothing until its next `poll`.

**Fix.** While large responses would wait for the budget, a connection that accepts no byte of its response for 1 s is closed. The consumer fetches again. A slow link makes progress, and is kept.

**Test.** `ClientConnectionTest.clientThatDoesNotReadItsResponseYieldsTheBudget`.

**Cost.** Such a response is fetched twice, and the close is reported with the reason `memory`. Other consumers can still wait for 1 to 2 s.
