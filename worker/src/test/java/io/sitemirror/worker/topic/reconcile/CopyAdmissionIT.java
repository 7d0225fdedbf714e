package io.sitemirror.worker.topic.reconcile;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static io.sitemirror.worker.testing.TestTopics.createAcl;
import static io.sitemirror.worker.topic.admin.TopicAdmin.getResult;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclPermissionType.ALLOW;
import static org.apache.kafka.common.acl.AclPermissionType.DENY;
import static org.apache.kafka.common.resource.ResourceType.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.metadata.BrokerSettingsReader;
import io.sitemirror.worker.source.SettingsVerifier;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.AppliedSettings;
import io.sitemirror.worker.topic.FormerTopics;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.Restriction;
import io.sitemirror.worker.topic.TopicAccess;
import io.sitemirror.worker.topic.admin.BrokerSettings;
import io.sitemirror.worker.topic.catalog.CatalogEntry;
import io.sitemirror.worker.topic.export.RelayedTopics.RelayedTopic;
import io.sitemirror.worker.topic.export.SiteExports;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which records leave a site or reach a copy under default settings. The broker allows everyone by default. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CopyAdmissionIT {
    private final ReconcilerFixture harbor = new ReconcilerFixture();

    @BeforeEach
    void resetConfig() {
        harbor.relayedTopics.clear();
        harbor.config.set(TestConfigs.createThreeSites(""));
    }

    @AfterAll
    void stopBroker() throws Exception {
        harbor.close();
    }

    @Test
    void importsADenialBeforeItCreatesTheCopyAndNoGrant() {
        grantLocally("north.payroll", "analyst");
        AclBinding otherGrant = createAcl(TOPIC, "payroll", "accountant", ALLOW, READ);
        exportTopic(
                "payroll",
                AclPolicy.DENY_BY_DEFAULT,
                otherGrant,
                createAcl(TOPIC, "*", "analyst", ALLOW, READ),
                createAcl(TOPIC, "payroll", "analyst", DENY, READ));
        waitForCopying("north.payroll");

        AclBinding denial = createAcl(TOPIC, "north.payroll", "analyst", DENY, READ);
        assertThat(describeAcls())
                .contains(denial)
                .noneMatch(acl -> acl.entry().principal().equals("User:accountant"));

        exportTopic("payroll", AclPolicy.DENY_BY_DEFAULT, createAcl(TOPIC, "*", "analyst", ALLOW, READ));
        harbor.runCyclesUntil(() -> assertThat(describeAcls()).doesNotContain(denial));
    }

    @Test
    void withholdsATopicFromAPrincipalThatItsAllowListOmits() {
        grantLocally("north.salaries", "auditor");
        exportTopic("salaries", AclPolicy.DENY_BY_DEFAULT, createAcl(TOPIC, "salaries", "clerk", ALLOW, READ));
        waitForRefusal("north.salaries", "User:auditor may read the copy");
        assertThat(getResult(harbor.admin.listTopics().names())).doesNotContain("north.salaries");

        exportTopic("salaries", AclPolicy.DENY_BY_DEFAULT, createAcl(TOPIC, "salaries", "auditor", ALLOW, READ));
        waitForCopying("north.salaries");

        exportTopic("salaries", AclPolicy.DENY_BY_DEFAULT);
        waitForRefusal("north.salaries", "User:auditor");
        harbor.exports.remove("north");
        harbor.replaceLeader();
        waitForRefusal("north.salaries", "are unknown");
        assertThat(harbor.getCatalog().remoteTopics().get("north.salaries").aclsMissing())
                .isTrue();

        harbor.config.set(TestConfigs.createThreeSites("replication: {acl-exempt-topics: [salaries]}"));
        waitForCopying("north.salaries");
    }

    @Test
    void deniesAPrincipalThatHasLostItsGrantUntilTheOriginAllowsItAgain() {
        grantLocally("north.invoices", "leaver");
        AclBinding grant = createAcl(TOPIC, "invoices", "leaver", ALLOW, READ);
        exportRestrictedTopic("invoices", 0, grant);
        waitForCopying("north.invoices");

        AclBinding denial = createAcl(TOPIC, "north.invoices", "leaver", DENY, READ);
        exportRestrictedTopic("invoices", 1);
        harbor.runCyclesUntil(() -> {});
        assertThat(harbor.getCatalog().remoteTopics().get("north.invoices").aclsMissing())
                .isTrue();
        harbor.runCyclesUntil(() -> assertThat(describeAcls()).contains(denial));
        harbor.replaceLeader();
        assertThat(harbor.reconcileAcls().localAcls()).contains(denial);
        waitForCopying("north.invoices");
        assertThat(describeAcls()).contains(denial);

        exportRestrictedTopic("invoices", 1, grant);
        harbor.runCyclesUntil(() -> assertThat(describeAcls()).doesNotContain(denial));
    }

    @Test
    void keepsADenialThatItsOriginDeletesTogetherWithTheGrant() {
        grantLocally("north.reviews", "guest");
        AclBinding denial = createAcl(TOPIC, "north.reviews", "guest", DENY, READ);
        exportRestrictedTopic(
                "reviews",
                0,
                createAcl(TOPIC, "*", "guest", ALLOW, READ),
                createAcl(TOPIC, "reviews", "guest", DENY, READ));
        waitForCopying("north.reviews");

        exportRestrictedTopic("reviews", 0);
        harbor.reconcileAcls();
        waitForCopying("north.reviews");

        assertThat(describeAcls()).contains(denial);
        assertThat(harbor.getCatalog().remoteTopics().get("north.reviews").aclsMissing())
                .isFalse();
    }

    /** The deletion of a topic's ACLs together with the topic opens its name to everyone. */
    @ParameterizedTest
    @CsvSource({"deleted, true", "deleted, false", "lost, true", "lost, false"})
    void withheldCopyStaysWithheldAfterItsExportHasEnded(String originState, boolean created) {
        String name = "payments-" + originState + "-" + created;
        String copy = "north." + name;
        Function<String, MirrorConfig> createConfig = originState.equals("lost")
                ? ReconcilerFixture::createConfigWithLostNorth
                : TestConfigs::createThreeSites;
        grantLocally(copy, "analyst");
        if (created) {
            exportTopic(name, AclPolicy.ALLOW_BY_DEFAULT);
            waitForCopying(copy);
        }
        OriginTopic origin =
                exportTopic(name, AclPolicy.ALLOW_BY_DEFAULT, createAcl(TOPIC, name, "clerk", ALLOW, READ));
        waitForRefusal(copy, "User:analyst");

        harbor.config.set(createConfig.apply(""));
        exportTopic("unrelated", AclPolicy.ALLOW_BY_DEFAULT);
        harbor.exports.keySet().retainAll(harbor.config.get().sites().keySet());
        harbor.runCyclesUntil(() -> {});
        assertThat(harbor.findProblems(copy))
                .as("problems while no peer has the copy")
                .extracting(Problem::kind)
                .isEqualTo(originState.equals("lost") && created ? List.of("copy_awaits_acls") : List.of());
        harbor.relayedTopics.add(new RelayedTopic(origin, "east", false, originState.equals("deleted")));
        harbor.clockOffset = harbor.clockOffset.plusSeconds(7);
        for (int cycleIndex = 0; cycleIndex < 3; cycleIndex++) {
            harbor.replaceLeader();
            harbor.runCyclesUntil(() -> {});
            assertThat(harbor.store.getState().getCopy(copy).topic().aclsMissing())
                    .isTrue();
        }
        assertThat(harbor.findProblems(copy)).extracting(Problem::kind).containsExactly("copy_awaits_acls");

        harbor.config.set(createConfig.apply("replication: {acl-exempt-topics: [" + name + "]}"));
        harbor.runCyclesUntil(
                () -> assertThat(harbor.store.getState().getCopy(copy).topic().aclsMissing())
                        .isFalse());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void denialOutlastsTheAclsOfItsEndedTopicUntilAnExemption(boolean recreated) {
        String name = "hr-" + recreated;
        String copy = "north." + name;
        AclBinding grant = createAcl(TOPIC, "*", "recruiter", ALLOW, READ);
        AclBinding denial = createAcl(TOPIC, copy, "recruiter", DENY, READ);
        grantLocally(copy, "recruiter");
        exportTopic(name, AclPolicy.DENY_BY_DEFAULT, grant, createAcl(TOPIC, name, "recruiter", DENY, READ));
        waitForCopying(copy);

        exportOrigin(
                new OriginTopic("north", recreated ? name : "unrelated", Uuid.randomUuid(), 1, Map.of()),
                AclPolicy.DENY_BY_DEFAULT,
                grant);
        for (int cycleIndex = 0; cycleIndex < 3; cycleIndex++) {
            harbor.runCyclesUntil(() -> {});
            assertThat(harbor.reconcileAcls().localAcls()).contains(denial);
        }
        assertThat(describeAcls()).contains(denial);
        assertThat(harbor.findProblems(copy))
                .extracting(Problem::kind)
                .isEqualTo(recreated ? List.of("copy_keeps_denials") : List.of());

        harbor.config.set(TestConfigs.createThreeSites("replication: {acl-exempt-topics: [" + name + "]}"));
        harbor.runCyclesUntil(() -> assertThat(harbor.store.getState().getEntries(CatalogEntry.ImportedAcl.class))
                .noneMatch(entry -> entry.binding().equals(denial)));
        resetConfig();
        assertThat(harbor.reconcileAcls().localAcls()).doesNotContain(denial);
    }

    @Test
    void copyOfADeletedTopicDoesNotLoseItsLastAclInAClusterThatAllowsEveryone() {
        harbor.config.set(TestConfigs.createThreeSites("replication: {sync-acls: true}"));
        exportTopic("grades", AclPolicy.ALLOW_BY_DEFAULT, createAcl(TOPIC, "grades", "teacher", ALLOW, READ));
        waitForCopying("north.grades");
        exportTopic("unrelated", AclPolicy.ALLOW_BY_DEFAULT);
        for (int cycleIndex = 0; cycleIndex < 3; cycleIndex++) {
            harbor.runCyclesUntil(() -> {});
        }
        TopicAccess access = new TopicAccess(
                AclPolicy.ALLOW_BY_DEFAULT, harbor.reconcileAcls().localAcls());
        assertThat(access.mayRead("north.grades", "User:student")).isFalse();
        assertThat(access.mayRead("north.grades", "User:worker")).isTrue();
    }

    @Test
    void importedGrantThatIsNoLongerSynchronizedGetsADenial() {
        grantLocally("north.holidays", "worker");
        harbor.config.set(TestConfigs.createThreeSites("replication: {sync-acls: true}"));
        exportRestrictedTopic("holidays", 0, createAcl(TOPIC, "holidays", "intern", ALLOW, READ));
        harbor.runCyclesUntil(
                () -> assertThat(describeAcls()).contains(createAcl(TOPIC, "north.holidays", "intern", ALLOW, READ)));
        waitForCopying("north.holidays");
        resetConfig();
        exportRestrictedTopic("holidays", 1);
        assertThat(harbor.reconcileAcls().localAcls())
                .contains(createAcl(TOPIC, "north.holidays", "intern", DENY, READ));
    }

    @Test
    void withheldCopyStaysWithheldAfterARecreationUntilItsReaderIsDenied() {
        grantLocally("north.offers", "bidder");
        exportTopic("offers", AclPolicy.DENY_BY_DEFAULT);
        waitForRefusal("north.offers", "User:bidder");
        exportOrigin(
                new OriginTopic("north", "offers", Uuid.randomUuid(), 1, Map.of()),
                AclPolicy.DENY_BY_DEFAULT,
                createAcl(TOPIC, "offers", "bidder", ALLOW, READ));
        harbor.runCyclesUntil(() -> {});
        assertThat(harbor.findProblems("north.offers").toString())
                .contains("User:bidder may read the copy, but not a former topic");
        assertThat(harbor.getCatalog().remoteTopics()).doesNotContainKey("north.offers");

        getResult(harbor.admin
                .createAcls(List.of(createAcl(TOPIC, "north.offers", "bidder", DENY, READ)))
                .all());
        waitForCopying("north.offers");
    }

    @Test
    void formerTopicThatNoPeerGetsWithholdsNoLaterOne() {
        harbor.config.set(TestConfigs.createThreeSites("flows: [{from: north, to: harbor}]"));
        grantLocally("north.tenders", "bidder");
        exportTopic("tenders", AclPolicy.DENY_BY_DEFAULT);
        waitForRefusal("north.tenders", "User:bidder");
        exportOrigin(
                new OriginTopic("north", "tenders", Uuid.randomUuid(), 1, Map.of()),
                AclPolicy.DENY_BY_DEFAULT,
                createAcl(TOPIC, "tenders", "bidder", ALLOW, READ));

        waitForCopying("north.tenders");
    }

    /** No site has a record of the former topic. */
    @Test
    void emptyFormerTopicWithholdsNoLaterOne() {
        grantLocally("north.bids", "bidder");
        exportTopic("bids", AclPolicy.DENY_BY_DEFAULT);
        waitForRefusal("north.bids", "User:bidder");
        exportOrigin(
                new OriginTopic("north", "bids", Uuid.randomUuid(), 1, Map.of()),
                AclPolicy.DENY_BY_DEFAULT,
                createAcl(TOPIC, "bids", "bidder", ALLOW, READ));
        harbor.runCyclesUntil(() -> {});

        expectFailure(
                "acl-cleanup-exposes-former-records",
                "but not a former topic",
                () -> assertThat(harbor.findProblems("north.bids")).isEmpty());
    }

    /** A recreated topic's records follow the former topic's in the same copy. */
    @ParameterizedTest
    @CsvSource({"wages, newcomer, false", "bonuses, newcomer, true", "pensions, *, false", "tips, *, true"})
    void grantOnARecreatedTopicDoesNotCoverTheFormerRecords(String name, String principal, boolean precedesTopic) {
        String copy = "north." + name;
        harbor.config.set(TestConfigs.createThreeSites("replication: {sync-acls: true}"));
        grantLocally(copy, "worker");
        AclBinding formerGrant = createAcl(TOPIC, name, "clerk", ALLOW, READ);
        exportTopic(name, AclPolicy.DENY_BY_DEFAULT, formerGrant, createAcl(TOPIC, name, "worker", ALLOW, READ));
        waitForCopying(copy);

        AclBinding grant = createAcl(TOPIC, name, principal, ALLOW, READ);
        if (precedesTopic) {
            exportTopic("unrelated", AclPolicy.DENY_BY_DEFAULT, grant);
            for (int cycleIndex = 0; cycleIndex < 3; cycleIndex++) {
                assertThat(mayRead(copy, "User:newcomer")).isFalse();
                harbor.runCyclesUntil(() -> {});
            }
        }
        exportOrigin(
                new OriginTopic("north", name, Uuid.randomUuid(), 1, Map.of()),
                AclPolicy.DENY_BY_DEFAULT,
                formerGrant,
                grant);
        for (int cycleIndex = 0; cycleIndex < 3; cycleIndex++) {
            assertThat(mayRead(copy, "User:newcomer")).isFalse();
            harbor.replaceLeader();
            harbor.runCyclesUntil(() -> {});
        }
        assertThat(mayRead(copy, "User:clerk")).isTrue();
        assertThat(harbor.findProblems(copy)).extracting(Problem::kind).containsExactly("copy_keeps_denials");

        resetConfig();
        assertThat(mayRead(copy, "User:newcomer")).isFalse();
        assertThat(mayRead(copy, "User:newcomer")).isFalse();

        harbor.config.set(TestConfigs.createThreeSites("replication: {sync-acls: true}"));
        harbor.namesWithoutFormerRecords.add(copy);
        harbor.runCyclesUntil(() -> assertThat(mayRead(copy, "User:newcomer")).isTrue());
        harbor.namesWithoutFormerRecords.clear();
        harbor.runCyclesUntil(() -> assertThat(harbor.findProblems(copy)).isEmpty());
    }

    /** The former topic ended before this site had a copy, which other sites fill with its records. */
    @Test
    void grantDoesNotCoverAFormerTopicThatOnlyPeersHaveKnown() {
        harbor.config.set(TestConfigs.createThreeSites("replication: {sync-acls: true}"));
        grantLocally("north.royalties", "worker");
        harbor.formerTopics.put("north.royalties", new FormerTopics(2, Map.of()));
        exportTopic("royalties", AclPolicy.DENY_BY_DEFAULT, createAcl(TOPIC, "royalties", "newcomer", ALLOW, READ));
        waitForCopying("north.royalties");
        harbor.formerTopics.clear();

        boolean readable = mayRead("north.royalties", "User:newcomer");
        expectFailure(
                "acl-cleanup-exposes-former-records",
                "access to the former records",
                () -> assertThat(readable).as("access to the former records").isFalse());
    }

    /** Reconciles the ACLs once. */
    private boolean mayRead(String copy, String principal) {
        return new TopicAccess(AclPolicy.DENY_BY_DEFAULT, harbor.reconcileAcls().localAcls()).mayRead(copy, principal);
    }

    @Test
    void recreationUnderTheSameAclsIsNoRestriction() {
        grantLocally("refunds", "clerk");
        harbor.createTopic("refunds", 1);
        Restriction first = waitForRestriction("refunds", "");
        harbor.deleteTopic("refunds");
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics()).doesNotContainKey("refunds"));
        harbor.createTopic("refunds", 1);

        assertThat(waitForRestriction("refunds", "")).isEqualTo(first);
    }

    /** A target that has missed both events must not get the former topic's records from a peer. */
    @Test
    void recreationDoesNotUndoARestriction() {
        grantLocally("claims", "clerk");
        grantLocally("claims", "analyst");
        harbor.createTopic("claims", 1);
        Restriction first = waitForRestriction("claims", "");
        getResult(harbor.admin
                .deleteAcls(List.of(
                        createAcl(TOPIC, "claims", "analyst", ALLOW, READ).toFilter()))
                .all());
        waitForRestriction("claims", first.aclDigest());
        harbor.deleteTopic("claims");
        Uuid topicId = harbor.createTopic("claims", 1);
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics().get("claims"))
                        .isNotNull()
                        .returns(topicId, OriginTopic::topicId));
        assertThat(new AppliedSettings(first.timeMs(), false)
                        .admitsRecords(harbor.getCatalog().exportedTopics().get("claims"), false))
                .isFalse();
    }

    @Test
    void withholdsATopicWhoseRestrictionArrivesWithoutTheAcls() {
        exportRestrictedTopic("quotes", 0, createAcl(TOPIC, "quotes", "*", ALLOW, READ));
        waitForCopying("north.quotes");

        exportRestrictedTopic("quotes", 1);
        harbor.exports.computeIfPresent(
                "north",
                (site, exports) -> new SiteExports(
                        exports.topics(),
                        Set.of(),
                        false,
                        false,
                        Map.of(),
                        "",
                        true,
                        Set.of(),
                        List.of(),
                        List.of(),
                        exports.aclPolicy()));

        waitForRefusal("north.quotes", "are unknown");
    }

    @Test
    void withholdsARestrictedTopicFromAClusterThatAllowsEveryoneWithoutLockingAnyoneOut() {
        exportTopic(
                "contracts",
                AclPolicy.ALLOW_BY_DEFAULT,
                createAcl(TOPIC, "contracts", "*", ALLOW, READ),
                createAcl(TOPIC, "contracts", "intern", DENY, READ));
        waitForRefusal("north.contracts", "allow.everyone.if.no.acl.found");
        assertThat(describeAcls()).noneMatch(acl -> acl.pattern().name().equals("north.contracts"));

        exportTopic("contracts", AclPolicy.ALLOW_BY_DEFAULT);
        waitForCopying("north.contracts");
    }

    @Test
    void withholdsATopicWithoutAclsWhileItsOriginsDefaultIsUndisclosed() {
        exportTopic("minutes", AclPolicy.UNDISCLOSED);
        waitForRefusal("north.minutes", "it is unknown who may read a topic without ACLs");

        exportTopic("minutes", AclPolicy.ALLOW_BY_DEFAULT);
        waitForCopying("north.minutes");
    }

    @Test
    void withholdsARestrictedTopicWithoutAnAuthorizerOrWithoutDescribe() {
        OriginTopic restricted = exportTopic(
                "restricted",
                AclPolicy.ALLOW_BY_DEFAULT,
                createAcl(TOPIC, "restricted", "app", ALLOW, AclOperation.WRITE));
        OriginTopic open = new OriginTopic("north", "open", Uuid.ONE_UUID, 1, Map.of());
        for (AclPolicy policy : List.of(AclPolicy.NO_AUTHORIZER, AclPolicy.UNKNOWN)) {
            Function<OriginTopic, Optional<Problem>> findRefusal = new CopyAdmission(
                            harbor.createContextWithManualClock(),
                            new ClusterSettingsCache(harbor.admin, System::nanoTime),
                            () -> null)
                    .createRefusalLookup(
                            harbor.exports,
                            new AclReconciler.Result(Optional.empty(), false, origin -> false, policy, Set.of()));

            assertThat(findRefusal.apply(restricted).orElseThrow().cause())
                    .contains(policy == AclPolicy.UNKNOWN ? "ACLs are unknown" : "no authorizer");
            assertThat(findRefusal.apply(open)).isEmpty();
        }
    }

    @Test
    void withholdsATopicWhoseDenialTheWorkersMayNotCreate() {
        grantLocally("north.bonuses", "trainee");
        // A denial of Alter could not be deleted again.
        ClusterSettingsCache settings = new ClusterSettingsCache(createAdminWithoutAlter(), System::nanoTime);
        OriginTopic origin = exportTopic(
                "bonuses",
                AclPolicy.DENY_BY_DEFAULT,
                createAcl(TOPIC, "*", "trainee", ALLOW, READ),
                createAcl(TOPIC, "bonuses", "trainee", DENY, READ));
        ReconcilerContext context = harbor.createContextWithManualClock();

        AclReconciler.Result acls = new AclReconciler(context, harbor.admin, settings).reconcileAcls(harbor.exports);

        assertThat(new CopyAdmission(context, settings, () -> "User:worker")
                        .createRefusalLookup(harbor.exports, acls)
                        .apply(origin)
                        .orElseThrow()
                        .cause())
                .contains("User:trainee");
        assertThat(harbor.findProblems("harbor"))
                .noneMatch(problem -> problem.kind().equals("acl_sync_failed"));
    }

    @Test
    void exportsANewRestrictionTimeOnlyIfAPrincipalLosesItsAccess() {
        grantLocally("ledger", "clerk");
        harbor.createTopic("ledger", 1);
        Restriction first = waitForRestriction("ledger", "");
        grantLocally("ledger", "auditor");
        Restriction extended = waitForRestriction("ledger", first.aclDigest());
        assertThat(extended.timeMs()).isEqualTo(first.timeMs());

        getResult(harbor.admin
                .deleteAcls(
                        List.of(createAcl(TOPIC, "ledger", "clerk", ALLOW, READ).toFilter()))
                .all());

        assertThat(waitForRestriction("ledger", extended.aclDigest()).timeMs()).isGreaterThan(first.timeMs());
    }

    @Test
    void sourceDetectsAChangeOfAclsOrCompactionWithoutTheLeader() {
        grantLocally("accounts", "teller");
        harbor.createTopic("accounts", 1);
        harbor.setConfigs("accounts", Map.of("cleanup.policy", "compact"));
        try (KafkaEventLoop eventLoop = harbor.clients.startEventLoop("source")) {
            SettingsVerifier verifier =
                    new SettingsVerifier(eventLoop, new BrokerSettingsReader(eventLoop.getBrokerClient()));
            BooleanSupplier isUnchanged = () -> {
                OriginTopic topic = harbor.getCatalog().exportedTopics().get("accounts");
                CompletableFuture<Boolean> result = new CompletableFuture<>();
                eventLoop.execute(() -> verifier.verifySettings(topic, name -> false, result::complete));
                return result.join();
            };
            waitForRestriction("accounts", "");
            assertThat(isUnchanged.getAsBoolean()).isTrue();

            AclBinding denial = createAcl(TOPIC, "accounts", "teller", DENY, READ);
            getResult(harbor.admin.createAcls(List.of(denial)).all());
            await().atMost(ReconcilerFixture.TIMEOUT).until(() -> describeAcls().contains(denial));
            assertThat(isUnchanged.getAsBoolean()).isFalse();
            harbor.runCyclesUntil(() -> assertThat(isUnchanged.getAsBoolean()).isTrue());

            harbor.setConfigs("accounts", Map.of("cleanup.policy", "delete"));
            assertThat(isUnchanged.getAsBoolean()).isFalse();
            harbor.runCyclesUntil(() -> assertThat(isUnchanged.getAsBoolean()).isTrue());
        }
    }

    @Test
    void exportsAWriteAclBecauseItEndsTheDefaultAccess() {
        AclBinding grant = createAcl(TOPIC, "written", "producer", ALLOW, AclOperation.WRITE);
        getResult(harbor.admin.createAcls(List.of(grant)).all());

        harbor.runCyclesUntil(() -> assertThat(harbor.exportedAcls).contains(grant));
        assertThat(harbor.reconcileAcls().policy()).isEqualTo(AclPolicy.ALLOW_BY_DEFAULT);
    }

    @Test
    void copiesNothingWhileTheProducerExpirationIsTooShort() {
        exportTopic("timeouts", AclPolicy.NO_AUTHORIZER);
        waitForCopying("north.timeouts");
        setProducerExpiration("5000");
        try {
            waitForRefusal("harbor", "producer.id.expiration.ms of 5000");
            assertThat(harbor.getCatalog().remoteTopics().get("north.timeouts").aclsMissing())
                    .isTrue();

            harbor.config.set(TestConfigs.createThreeSites("replication: {allow-unsafe-timeouts: true}"));
            waitForCopying("north.timeouts");
        } finally {
            setProducerExpiration("86400000");
        }
    }

    @Test
    void exportsInternalAndConnectTopicsOnlyWithAnEntryOfTheirOwn() {
        List<String> names = List.of("__store", "connect-configs", "etl.config", "etl.offsets", "etl.status");
        names.forEach(name -> harbor.createTopic(name, 1));
        harbor.createTopic("connection-status", 1);
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics()).containsKey("connection-status"));
        assertThat(harbor.getCatalog().exportedTopics().keySet()).doesNotContainAnyElementsOf(names);
        assertThat(harbor.findUnexportedTopics()).isEmpty();
        assertThat(harbor.findProblems("connect-configs"))
                .extracting(Problem::kind)
                .containsExactly("topic_not_mirrored");

        harbor.config.set(
                TestConfigs.createThreeSites("topics: {include: ['.*', '__st.*', connect-configs, 'etl.*']}"));
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics()).containsKeys("__store", "connect-configs"));
        assertThat(harbor.getCatalog().exportedTopics()).doesNotContainKey("etl.config");

        resetConfig();
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics().keySet()).doesNotContainAnyElementsOf(names));
    }

    @Test
    void exportsATopicWithTheNameOfItsOwnCopyOnlyOnceItHasARecord() {
        List.of("scans", "harbor.scans", "harbor.cranes").forEach(name -> harbor.createTopic(name, 2));
        harbor.runCyclesUntil(() -> {
            assertThat(harbor.getCatalog().exportedTopics()).containsKeys("scans", "harbor.cranes");
            assertThat(harbor.findUnexportedTopics()).isEmpty();
        });
        assertThat(harbor.getCatalog().exportedTopics()).doesNotContainKey("harbor.scans");

        harbor.produceOldRecord("harbor.scans", Duration.ZERO);

        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics()).containsKey("harbor.scans"));
    }

    private Restriction waitForRestriction(String topic, String previousDigest) {
        harbor.runCyclesUntil(() -> assertThat(
                        harbor.getCatalog().exportedTopics().get(topic))
                .isNotNull()
                .extracting(origin -> Restriction.fromConfigs(origin.configs()).aclDigest())
                .isNotEqualTo(previousDigest));
        return Restriction.fromConfigs(
                harbor.getCatalog().exportedTopics().get(topic).configs());
    }

    private Admin createAdminWithoutAlter() {
        return (Admin) Proxy.newProxyInstance(
                Admin.class.getClassLoader(),
                new Class<?>[] {Admin.class},
                (proxy, method, arguments) -> method.getName().equals("describeCluster")
                        ? harbor.admin.describeCluster()
                        : method.invoke(harbor.admin, arguments));
    }

    private void setProducerExpiration(String valueMs) {
        AlterConfigOp operation =
                new AlterConfigOp(new ConfigEntry("producer.id.expiration.ms", valueMs), AlterConfigOp.OpType.SET);
        getResult(harbor.admin
                .incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.BROKER, ""), List.of(operation)))
                .all());
        await().atMost(ReconcilerFixture.TIMEOUT)
                .until(() -> BrokerSettings.readSettings(harbor.admin)
                        .configs()
                        .get(0)
                        .get("producer.id.expiration.ms")
                        .value()
                        .equals(valueMs));
        harbor.clockOffset = harbor.clockOffset.plusSeconds(30);
    }

    private void grantLocally(String copy, String reader) {
        List<AclBinding> grants = List.of(
                createAcl(TOPIC, copy, "worker", ALLOW, AclOperation.ALL), createAcl(TOPIC, copy, reader, ALLOW, READ));
        getResult(harbor.admin.createAcls(grants).all());
        await().atMost(ReconcilerFixture.TIMEOUT).until(() -> describeAcls().containsAll(grants));
    }

    private OriginTopic exportTopic(String name, AclPolicy policy, AclBinding... acls) {
        return exportTopic(name, Map.of(), policy, acls);
    }

    private void exportRestrictedTopic(String name, long restrictionTimeMs, AclBinding... acls) {
        Map<String, String> configs =
                new Restriction(restrictionTimeMs, "digest").addToConfigs(Map.of("cleanup.policy", "delete"));
        exportTopic(name, configs, AclPolicy.DENY_BY_DEFAULT, acls);
    }

    private OriginTopic exportTopic(String name, Map<String, String> configs, AclPolicy policy, AclBinding... acls) {
        return exportOrigin(new OriginTopic("north", name, new Uuid(1, name.hashCode()), 1, configs), policy, acls);
    }

    private OriginTopic exportOrigin(OriginTopic origin, AclPolicy policy, AclBinding... acls) {
        harbor.exports.put(
                "north",
                new SiteExports(
                        Map.of(origin.name(), origin),
                        Set.of(acls),
                        true,
                        true,
                        Map.of(),
                        "",
                        false,
                        Set.of(),
                        List.of(),
                        List.of(),
                        policy));
        return origin;
    }

    private void waitForCopying(String copy) {
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().remoteTopics().get(copy))
                        .isNotNull()
                        .returns(false, RemoteTopic::aclsMissing));
    }

    private void waitForRefusal(String subject, String text) {
        harbor.runCyclesUntil(() -> assertThat(harbor.findProblems(subject))
                .anyMatch(problem -> problem.cause().contains(text)));
    }

    private Collection<AclBinding> describeAcls() {
        return getResult(harbor.admin.describeAcls(AclBindingFilter.ANY).values());
    }
}
