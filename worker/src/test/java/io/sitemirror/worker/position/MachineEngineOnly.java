package io.sitemirror.worker.position;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Runs a test class with the state machine. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@ExtendWith(MachineEngineOnly.Selector.class)
@interface MachineEngineOnly {
    /** Overrides the default engine while the class runs. */
    final class Selector implements BeforeAllCallback, AfterAllCallback {
        @Override
        public void beforeAll(ExtensionContext context) {
            EngineChoice.overrideDefault(EngineChoice.MACHINE);
        }

        @Override
        public void afterAll(ExtensionContext context) {
            EngineChoice.overrideDefault(null);
        }
    }
}
