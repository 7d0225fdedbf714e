package io.sitemirror.worker.route;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeAclsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.security.auth.SecurityProtocol;

/**
 * Finds the setups in which brokers would authorize a gateway's client differently than a direct one. Brokers see that
 * client's SASL principal, but neither its address nor its certificate.
 */
public final class RouteSecurity {
    public static final String PROBLEM_KIND = "site_refused";

    private static final int TIMEOUT_MS = 5_000;

    private RouteSecurity() {}

    public static SecurityProtocol getProtocol(Map<String, String> kafkaProperties) {
        return SecurityProtocol.forName(kafkaProperties
                .getOrDefault(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, SecurityProtocol.PLAINTEXT.name)
                .strip());
    }

    public static boolean usesSasl(SecurityProtocol protocol) {
        return protocol == SecurityProtocol.SASL_PLAINTEXT || protocol == SecurityProtocol.SASL_SSL;
    }

    public static boolean usesTls(SecurityProtocol protocol) {
        return protocol == SecurityProtocol.SSL || protocol == SecurityProtocol.SASL_SSL;
    }

    /** Returns why gateways refuse sites with these Kafka properties. A protocol that is still a placeholder is not judged. */
    public static List<Problem> checkProperties(Map<String, Map<String, String>> propertiesBySite) {
        List<Problem> refusals = new ArrayList<>();
        Map<Boolean, String> sitesBySaslUse = new HashMap<>();
        propertiesBySite.forEach((site, properties) -> {
            if (properties
                    .getOrDefault(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, "")
                    .contains("${")) {
                return;
            }
            SecurityProtocol protocol = getProtocol(properties);
            sitesBySaslUse.putIfAbsent(usesSasl(protocol), site);
            if (protocol == SecurityProtocol.SSL
                    && properties.keySet().stream()
                            .anyMatch(name ->
                                    name.startsWith("ssl.keystore.") || name.equals("ssl.engine.factory.class"))) {
                refusals.add(new Problem(
                        PROBLEM_KIND,
                        site,
                        "Site " + site + " takes principals from client certificates, which a gateway cannot pass on.",
                        "Give the site a SASL_SSL listener, and use it in the configuration."));
            }
        });
        if (sitesBySaslUse.size() > 1) {
            refusals.add(new Problem(
                    PROBLEM_KIND,
                    requireNonNull(sitesBySaslUse.get(false)),
                    "Site " + sitesBySaslUse.get(true) + " requires SASL and site " + sitesBySaslUse.get(false)
                            + " does not, so no client could use both.",
                    "Use SASL at all sites of the route."));
        }
        return refusals;
    }

    /**
     * Returns why gateways refuse a site whose listener has SASL, and also requires the certificate in {@code kafkaProperties}.
     *
     * @throws KafkaException if the brokers do not answer
     */
    public static Optional<Problem> checkClientCertificate(Map<String, String> kafkaProperties, String site) {
        Map<String, Object> properties = new HashMap<>(kafkaProperties);
        if (getProtocol(kafkaProperties) != SecurityProtocol.SASL_SSL
                || !properties.keySet().removeIf(name -> name.startsWith("ssl.key"))) {
            return Optional.empty();
        }
        Admin admin = new KafkaClients(properties).createAdmin("certificate-probe");
        try {
            TopicAdmin.getResult(admin.describeCluster(new DescribeClusterOptions().timeoutMs(TIMEOUT_MS))
                    .clusterId());
            return Optional.empty();
        } catch (SslAuthenticationException e) {
            return Optional.of(
                    new Problem(
                            PROBLEM_KIND,
                            site,
                            "The brokers of site " + site
                                    + " refuse a TLS handshake without a client certificate, which a gateway cannot pass on.",
                            "Give the site a SASL_SSL listener whose ssl.client.auth is not required, and use it in the configuration."));
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    /**
     * Returns why gateways refuse a site with its current ACLs.
     *
     * @throws KafkaException if the brokers do not answer
     */
    public static Optional<Problem> checkAcls(Admin admin, String site) {
        try {
            return findHostRule(
                    TopicAdmin.getResult(
                            admin.describeAcls(AclBindingFilter.ANY, new DescribeAclsOptions().timeoutMs(TIMEOUT_MS))
                                    .values()),
                    site);
        } catch (SecurityDisabledException e) {
            return Optional.empty();
        } catch (AuthorizationException e) {
            return Optional.of(new Problem(
                    PROBLEM_KIND,
                    site,
                    "The ACLs of site " + site
                            + " may not be read, so it is unknown whether one depends on a client's host.",
                    "Grant the site's configured principal Describe on the cluster."));
        }
    }

    /** Gateways serve no internal topic, and forward no request that another resource type governs. */
    static Optional<Problem> findHostRule(Collection<AclBinding> acls, String site) {
        return acls.stream()
                .filter(acl -> !acl.entry().host().equals("*"))
                .filter(acl -> switch (acl.pattern().resourceType()) {
                    case TOPIC -> !acl.pattern().name().startsWith("__");
                    case GROUP -> true;
                    default -> false;
                })
                .min(Comparator.comparing(AclBinding::toString))
                .map(acl -> new Problem(
                        PROBLEM_KIND,
                        site,
                        "An ACL of site %s applies to %s only from the host %s (%s %s), but brokers see every client at its gateway's address."
                                .formatted(
                                        site,
                                        acl.entry().principal(),
                                        acl.entry().host(),
                                        acl.pattern().resourceType().name().toLowerCase(Locale.ROOT),
                                        acl.pattern().name()),
                        "Replace the site's topic and group ACLs that name a host with ACLs for the host *."));
    }
}
