package io.sitemirror.testbed.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceAccessMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Marks a class whose tests use the {@link SharedTestbed} without faults. All such tests run concurrently. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(SharedTestbed.class)
@Tag(SharedTestbed.LOCK)
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock(value = SharedTestbed.LOCK, mode = ResourceAccessMode.READ)
public @interface UsesTestbed {}
