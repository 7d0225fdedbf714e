/**
 * The ownership of a position shard: its resources, its lifetime and its claim.
 *
 * <p>A new owner commits a claim to the control group {@code __sitemirror.positions.SHARD}, whose name maps to the
 * shard's partition of {@code __consumer_offsets}. It then loads the stored state, and replays the partition up to its
 * claim. A claim is offset 0 of {@code __consumer_offsets-SHARD} with the metadata
 * {@code 1 OWNER_ID REVISION PRODUCER_ID:ID_INDEX ...}.
 *
 * <p>Three rules keep a paused former owner from undoing later changes. None depends on a clock, a producer epoch or a
 * broker setting.
 *
 * <ul>
 *   <li>An owner stops at any later claim of another owner. It commits only offsets that it has read, so it commits
 *       none that follow that claim.
 *   <li>Offsets that precede the claim and have no marker can still commit. The new owner writes those positions again
 *       even if they are unchanged, and its later records prevail in any order of the markers.
 *   <li>An owner uses a producer ID only after it has read it in a claim, so no successor takes a translation for an
 *       application's commit.
 * </ul>
 */
package io.sitemirror.worker.position.session;
