/**
 * The formats that workers share with applications, and a consumer interceptor that drops the records that a group has
 * processed at another site. The value types are immutable; the other classes run on their consumer's thread.
 */
package io.sitemirror.client;
