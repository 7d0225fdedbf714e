# Loop prevention

## Problem

A copy must never be exported as an origin topic: not while it is being created, not while a new site's configuration is
rolling out, and not after its site was removed. One mistake creates `harbor.north.orders` everywhere, and copies are
never deleted. This is a correctness decision, so the options were compared by counterexample, not by measurement.

## Options

| Option | Counterexample |
|---|---|
| Skip records that have the origin header | An application that forwards headers into a local topic writes new records, which would be lost. |
| Any name with a dot is a copy | `orders.v2` is silently not mirrored. |
| A name that starts with a configured alias is a copy | Remove `north` from the file, and `north.orders` becomes an origin topic. |
| Mark the copy in its topic configs | Kafka rejects unknown topic configs. |
| Record the copy after creating it | A crash between the two steps leaves an unmarked copy. |
| Reserve the name in a log before creating the topic (chosen, together with the alias rule) | The catalog topic is deleted *and* the site was removed. |

## Why there is no race

Workers export only topics that they read from `__sitemirror.catalog`, which has one partition. The reservation is
acknowledged before the creation request is sent, so it precedes every record derived from a listing that contains the
topic, even one from a former leader. Whoever has read that record has read the reservation, and the reservation wins.

The controller syncs a topic creation to disk, but a broker does not sync a record. The catalog has `flush.messages=1`,
so that a power loss cannot keep the copy and lose its reservation.

## Cases found while designing it

- Deleting a reservation with its topic looked tidy, but a stale listing would then turn a copy into an origin topic.
  Reservations are permanent. [Stale listings](topic-discovery.md) later occurred in the first large run.
- A consumer can auto-create `west.orders` before `west` is configured, and the site exports it. If it were later adopted
  as a copy, a worker with an older catalog could serve the first copied records. A topic ID that was ever exported is
  therefore never adopted; the operator deletes the topic.
- The target applies the name rules again, so an origin with a wrong file cannot offer a site its own topics.
- Two aliases of one cluster would copy each topic into its own cluster. The cluster stores its alias, so the second
  site's workers exit before they join the group.
- A consumer that lists all names of `scans` makes North's brokers create `north.scans`, whose copy was `north.north.scans`. Excluding every
  name with the site's own prefix would stop real topics, such as `north.pole`. `AliasTopics` withholds one only while it is empty and another name of the same topic exists.
