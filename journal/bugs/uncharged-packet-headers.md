# IPv6 and tunnel headers are not charged to the budget

**Found by** reading `WireSize`. **Fixed** on Linux.

**Cause.** Each segment that the kernel reported counted as 52 bytes of headers, as in IPv4.

**Fix.** The header size follows the socket's address family and segment size. A tunnel lowers the MTU by its overhead, so what a full packet lacks to 1,500 bytes is charged too, up to 220 bytes.
A setting was rejected, because the default would stay wrong.

    TUNNEL_BYTES=220 BUDGET_MBIT=40 WORKERS=1 OUTAGE_S=40 testbed/packet-level/run \
        --payload random --rate 600 --partitions 6 --groups 10 --warm-up 20s

| Build, one run each on three cores | Worst second, to and from Harbor | Use in the backlog | Backlog ends after |
|---|---|---|---|
| `a6ff76c` | **119.2%, 121.2%** | 112%, 118% | 16.7 s |
| With the fix | 97.7%, 98.1% | 87%, 91% | 23.9 s |

IPv6 was tested only on a loopback socket.

**Wrong guesses.** A small MTU without a tunnel was listed as uncharged, but the kernel's segment count already covered it. A tunnel was thought to be invisible.
That is true only of one that fragments or has a larger outer MTU: its sockets look exactly like those without it.

**Cost.** A link whose own MTU is below 1,500 bytes is charged for a tunnel that it does not have: 2.7% at 1,460 bytes.

**Test.** `SocketGateTest`, whose IPv6 and tunnel cases were seen failing.

## Ethernet headers

Workers, the shaper and the packet-level link all counted IP packets, whereas an interface's counters and most policers count frames. All three now add a frame's 18 bytes.

**Cost.** A backlog moves 1.2% less payload in full packets, and about 1.8% if the other direction's acknowledgements share the budget. Earlier figures of link use are in IP bytes.

The excess was small: by arithmetic, the worst second of 98.1% in IP bytes is 99.8% in frames, or 100.4% with an acknowledgement per packet. No real run showed one.
At 100 Mbit/s with 1% loss, one run each, the packet-level link's worst second was 98.5% in frames before the change and 98.3% after it.

**Test.** All five cases of `SocketGateTest.chargesWholePackets` fail without it.

**What remains.** A socket cannot see a VLAN tag, a tunnel that keeps the segment size, or a queue of other traffic that [empties at once](../disturbed-senders.md#what-remains).
