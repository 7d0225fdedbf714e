package io.sitemirror.testbed.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Isolated;

/** Gives a test class all cores: it runs alone, and the shared testbed stops until a later test needs it. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Isolated
@ExtendWith(SharedTestbed.StopCallback.class)
public @interface StopsSharedTestbed {}
