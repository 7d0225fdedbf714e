/**
 * The bounded offset map of one copy. No class here does I/O.
 *
 * <p>A range has consecutive offsets at both sites in one origin leader epoch. A segment is a part of the copy in which
 * origin offsets increase; a lost tail or a recreated topic starts the next. A loss is a range that the origin deleted
 * before it was copied. A map keeps 32 ranges, 16 segments and 16 losses. A position between two ranges is found by a
 * search over origin headers.
 *
 * <p>Compaction removes those headers, so every range of a compacted copy is also archived, in blocks of 512. A site
 * has 12,288 blocks, and a partition 2 to 256. An offset in a compaction gap that no block covers converts to the start
 * of the gap, and is reported as inexact.
 */
package io.sitemirror.worker.offsetsync.map;
