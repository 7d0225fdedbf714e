package io.sitemirror.worker.config;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Declares a record component as a key of the configuration file. The key is its name in kebab case. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
@interface Setting {
    /** The key, if that cannot be a Java name. */
    String key() default "";

    /** The text in the generated reference. */
    String description();

    /** The default as YAML; empty if the key is required. */
    String defaultValue() default "";

    /** Whether the value, or each element, must be a configured site. */
    boolean siteReference() default false;

    /** Whether the value must be a configured or a lost site. */
    boolean originReference() default false;

    /** Whether the value, or each element, is a pattern that must be able to match a topic name. */
    boolean topicPattern() default false;
}
