/** What the gateway learns about one site with its own principal: partitions, stored histories, and group positions. */
@NullMarked
package io.sitemirror.gateway.site;

import org.jspecify.annotations.NullMarked;
