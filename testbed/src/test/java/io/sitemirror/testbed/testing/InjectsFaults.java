package io.sitemirror.testbed.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.ResourceLock;

/**
 * Marks a class whose tests have exclusive use of the {@link SharedTestbed}. All faults, link shapes and changes to the
 * configuration file are reverted after each test.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(SharedTestbed.class)
@Tag(SharedTestbed.LOCK)
@ResourceLock(SharedTestbed.LOCK)
public @interface InjectsFaults {}
