# Printed fixes could destroy the only copy of records or offsets

**Found by** the independent test of commands, and a search of the messages for deletions.

**Symptom and cause.** One text served all errors of a kind. `status` advised deleting records when the brokers were merely down, deleting a group after any rejected commit, and deleting
a copy that held records which its origin had lost.

**Fix.** Six texts no longer advise a deletion, or say when it applies and what it destroys. A second search changed four more, for an oversize record, an unbounded copy and two cases of migration. No test covers their wording.
