package io.sitemirror.worker.position;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.ClassTemplate;
import org.junit.jupiter.api.extension.AfterClassTemplateInvocationCallback;
import org.junit.jupiter.api.extension.BeforeClassTemplateInvocationCallback;
import org.junit.jupiter.api.extension.ClassTemplateInvocationContext;
import org.junit.jupiter.api.extension.ClassTemplateInvocationContextProvider;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.Extension;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Runs a test class with the legacy engine and with the state machine, unless {@code simulation.engine} names one. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@ClassTemplate
@ExtendWith(BothEngines.Provider.class)
@interface BothEngines {
    /** Creates one invocation per engine. */
    final class Provider implements ClassTemplateInvocationContextProvider {
        @Override
        public boolean supportsClassTemplate(ExtensionContext context) {
            return true;
        }

        @Override
        public Stream<Invocation> provideClassTemplateInvocationContexts(ExtensionContext context) {
            return (System.getProperty(EngineChoice.PROPERTY) == null
                            ? Stream.of(EngineChoice.LEGACY, EngineChoice.MACHINE)
                            : Stream.of(EngineChoice.getDefault()))
                    .map(Invocation::new);
        }
    }

    /** Makes {@code engine} the default while the class runs. */
    record Invocation(EngineChoice engine)
            implements ClassTemplateInvocationContext,
                    BeforeClassTemplateInvocationCallback,
                    AfterClassTemplateInvocationCallback {
        @Override
        public String getDisplayName(int invocationIndex) {
            return engine.name();
        }

        @Override
        public List<Extension> getAdditionalExtensions() {
            return List.of(this);
        }

        @Override
        public void beforeClassTemplateInvocation(ExtensionContext context) {
            EngineChoice.overrideDefault(engine);
        }

        @Override
        public void afterClassTemplateInvocation(ExtensionContext context) {
            EngineChoice.overrideDefault(null);
        }
    }
}
