# IPv6 and tunnel headers are not charged to the budget

Open; no fix was attempted. Found by reading `WireSize`, which assumes IPv4, TCP timestamps and an MTU of 1,500 bytes.

IPv6 carries 1,428 instead of 1,448 bytes per full packet, so the same payload takes 1.4% more of the link, against a margin of 1.5% that bursts also use.
A tunnel adds its own headers. These figures are arithmetic; no overrun was measured.

The address family could be read from the socket. A tunnel's overhead is invisible to a worker and needs a setting; lowering the budget by that share has the same effect.
There is no test, because the testbed's shaper is a TCP proxy and sees no packets.
