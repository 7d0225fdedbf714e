/**
 * What workers do for the routes of gateways: they store each route's generations at every site, and prepare the topics to
 * which its producers write after a switch.
 *
 * <p>In {@code __sitemirror.routes}, the key {@code v1/ROUTE/GENERATION/SITE/DECISION_TIME_MS} has the arrival generation, the slot count and
 * each slot's site, separated by spaces. The latest decision applies, and each site's leader fetches the others' every
 * 2 s. {@code vote/ROUTE} has this site's last vote as JSON. A generation's key with the prefix {@code elected/} has
 * the site that an automatic switch has left.
 *
 * <p>In {@code __sitemirror.prepared-topics}, the key {@code v1/TOPIC} has JSON with the ID of a topic that workers
 * have created, and the configs that they last applied.
 */
@NullMarked
package io.sitemirror.worker.route;

import org.jspecify.annotations.NullMarked;
