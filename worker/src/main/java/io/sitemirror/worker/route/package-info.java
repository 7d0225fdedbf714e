/**
 * What workers do for the routes of gateways: they store each route's generations at every site, and prepare the topics to
 * which its producers write after a switch.
 */
@NullMarked
package io.sitemirror.worker.route;

import org.jspecify.annotations.NullMarked;
