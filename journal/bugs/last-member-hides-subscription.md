# `failover` judged only the subscription of the member that stopped last

Fixed. **Found by** the independent test of clients.

**Symptoms.** Two members of a group read different topics. If the one with a plain subscription or an excluded topic stopped first, `failover` exited with 0, and that member received 0 of 10 unread records.
With two broker-side patterns, an exact move was always `would skip`. So was one with more than four, even while all members ran, and one whose pattern had been narrowed before its last run.

**Cause.** Each departure replaced the group's last subscription and patterns. The first member's topics then looked abandoned, or were tested against the other member's pattern.

**Fix.** A position stores whether its topic left the subscription while other members remained, until the group next starts from empty or has run on for an hour. Once the group has stopped, such a topic counts as subscribed, with the patterns of its last commit.
If a group has four or more patterns and none of those that are kept matches a topic, that topic is judged like a classic consumer's. A topic that the last run did not subscribe to is never missed.

**Cost.** A topic that a rolling deployment has dropped looks the same. If a move would miss it and the group stops within that hour, `failover` exits with 1. A member that stopped over an hour before the last one is not judged.
One stored flag and one time, which released workers ignore.

**A regression.** The first version had no time limit, and [refused moves after a rolling deployment](rolling-deployment-refuses-move.md).

**Wrong guess.** That a plain union of the members' topics suffices. A group that changed from the pattern to the plain topic while it ran was then `ready`, and `FailoverScenarioTest` failed. An earlier member's topics therefore excuse none of the last one's.

**Rejected on paper.** Counting every topic with a commit: one that an earlier run had dropped would block moves too.

**Tests.** `MixedSubscriptionTest`; seven cases failed before.
