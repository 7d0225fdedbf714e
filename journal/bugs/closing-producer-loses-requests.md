# The gateway dropped the last requests of a closing client

**Found by** an independent model's review, and its test with kcat.

**Symptom.** A producer with `acks=0` sent 20 MB and closed. The broker stored 30 to 89% of the records; directly, it stored all.

**Cause.** Netty closed the channel at the end of its input, which released the queued frames and closed the broker connection.

**Fix.** Client channels allow half closure. `FrameDecoder` passes the end of the input on after its last frame, and `ClientConnection` closes once every request has ended.
It does not wait for a Fetch, JoinGroup or SyncGroup that is already at the broker. It writes no response to a closed client, whose reset would discard unread requests.

The first attempt still lost 7 of 50 requests: with epoll, Netty closes a channel that resumes reading after the end of its input. The decoder therefore stays paused then.

**Test.** `ClientConnectionTest.processesTheRequestsThatPrecedeAClose` and `closeOfAClientDoesNotWaitForItsJoin`.
