/**
 * A Kafka-protocol proxy that presents all sites as one cluster, so that running clients survive a site's failure. It
 * stores nothing. Each subpackage uses only those before it: {@code monitoring}, {@code numbering}, {@code transport}, {@code log},
 * {@code site}, {@code route}, {@code api}.
 */
@NullMarked
package io.sitemirror.gateway;

import org.jspecify.annotations.NullMarked;
