/**
 * Divides each link's budget among the workers of all its sites. The leader of the site that owns a link grants leases,
 * and every worker paces its own traffic by its lease. All classes run on the thread of the pacers.
 *
 * <p>The budget counts Ethernet frames in every window of one second, including TLS handshakes, retransmissions and the
 * acknowledgements of the other direction. Leases cover 97.5% of it. Reserves of 1% let a worker connect and request a
 * lease without a leader. The rest is a margin for bursts. Small budgets have proportionally larger reserves, which
 * limit the leases to about 96% of 40 Mbit/s, 92% of 20 Mbit/s and 63% of 4 Mbit/s. A worker with a lease also fills
 * 70% of its own reserve with records.
 *
 * <p>Each worker reports its arrival rate and backlog five times per second. The leader first assigns the arrival
 * rates, so that a worker without a backlog stays current. It divides the rest among the backlogs: half equally, and
 * half so that they end together. It raises a share only after another has been acknowledged as lower or has expired.
 *
 * <p>A new leader grants nothing until its predecessor has lost its authority. While that cannot be confirmed, because
 * group coordinators or peer sites are unavailable, workers get half their rates for 20 s and then only their reserves.
 * The messages are in {@code budget.proto}.
 */
package io.sitemirror.worker.budget;
