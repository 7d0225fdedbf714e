/**
 * The names, partition indexes and offsets that clients see. They are equal at all sites, and applications store them,
 * so no release may change them. The package has no I/O and no mutable state.
 */
@NullMarked
package io.sitemirror.gateway.numbering;

import org.jspecify.annotations.NullMarked;
