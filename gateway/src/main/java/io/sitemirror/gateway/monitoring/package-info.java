/** The counters and problems that a gateway's other packages report. */
@NullMarked
package io.sitemirror.gateway.monitoring;

import org.jspecify.annotations.NullMarked;
