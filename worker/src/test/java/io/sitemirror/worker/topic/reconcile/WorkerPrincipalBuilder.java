package io.sitemirror.worker.topic.reconcile;

import org.apache.kafka.common.security.auth.AuthenticationContext;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.authenticator.DefaultKafkaPrincipalBuilder;

/** Makes a broker treat every connection as authenticated. */
public final class WorkerPrincipalBuilder extends DefaultKafkaPrincipalBuilder {
    public WorkerPrincipalBuilder() {
        super(null, null);
    }

    @Override
    public KafkaPrincipal build(AuthenticationContext context) {
        return new KafkaPrincipal(KafkaPrincipal.USER_TYPE, "worker");
    }
}
