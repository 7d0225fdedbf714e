/** Which site serves a route's clients. Every site stores the decisions, and the one with the highest generation applies. */
@NullMarked
package io.sitemirror.gateway.route;

import org.jspecify.annotations.NullMarked;
