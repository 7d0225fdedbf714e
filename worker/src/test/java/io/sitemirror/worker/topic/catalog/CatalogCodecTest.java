package io.sitemirror.worker.topic.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.proto.CatalogRecord;
import io.sitemirror.worker.testing.DecoderFuzzer;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.testing.TestTopics;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.OriginTopic;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

class CatalogCodecTest {
    private static final OriginTopic ORDERS = new OriginTopic(
            "north", "orders", new Uuid(1, 2), 12, Map.of("max.message.bytes", "2147483647", "segment.bytes", "14"));
    private static final AclBinding ACL =
            TestTopics.createAcl(ResourceType.TOPIC, "*", "app", AclPermissionType.ALLOW, AclOperation.ALL);

    @Test
    void opensAFilterWithAPatternThatIsNowRefused() throws IOException {
        CatalogRecord.Builder message = CatalogRecord.newBuilder();
        message.getTopicFilterBuilder()
                .setHash(7)
                .setChangedMs(9)
                .addSelectionsBuilder()
                .addInclude("((?!tmp).)*");
        assertThat(CatalogCodec.decodeEntry(message.build().toByteArray()))
                .isEqualTo(new CatalogEntry.TopicFilter(7, 9, List.of()));
    }

    @Test
    void catalogEntriesSurviveARoundTripAndMutation() throws IOException {
        for (CatalogEntry entry : List.of(
                new CatalogEntry.Site("nonce", "north", 32),
                new CatalogEntry.ClusterBinding("east", "cluster"),
                new CatalogEntry.ListingComplete(),
                new CatalogEntry.RequiredBatchSize("north.orders", 5),
                new CatalogEntry.CompactionSuspension("north.orders", 7),
                new CatalogEntry.RetentionMargin("north.orders"),
                new CatalogEntry.ListedSite("north"),
                new CatalogEntry.FormerAcls("north", "north.orders", new Uuid(3, 4), Set.of(ACL)),
                new CatalogEntry.ImportedAcl("north", ACL, Set.of(), Map.of(), true),
                new CatalogEntry.FormerReaders("north.orders", new Uuid(3, 4), Set.of("User:clerk")),
                new CatalogEntry.WithheldReaders("north.orders", new Uuid(3, 4), Set.of("User:analyst")),
                new CatalogEntry.DenialVersions("digest", List.of(-1L, 2L)),
                new CatalogEntry.DeliveredOffsets("harbor", new Uuid(3, 4), Map.of(0, 5L, 2, 0L), 9),
                new CatalogEntry.RefillRelease("north.orders", new Uuid(3, 4)),
                new CatalogEntry.TopicFilter(-3, 9, List.of()),
                new CatalogEntry.TopicFilter(
                        -3,
                        9,
                        List.of(
                                TopicSelection.fromConfig(TestConfigs.createThreeSites(
                                                "flows: [{from: north, to: east, exclude: audit}]"))
                                        .limitEndTime(5),
                                TopicSelection.fromConfig(TestConfigs.createThreeSites("topics: {exclude: audit}")))),
                new CatalogEntry.KeptLimits("north.bills", new Uuid(1, 2), Map.of("retention.ms", 9L), Map.of()),
                new CatalogEntry.KeptLimits("north.orders", new Uuid(1, 2), Map.of("retention.ms", Long.MAX_VALUE)),
                new CatalogEntry.Adoption(
                        "north.orders",
                        new Uuid(3, 4),
                        Map.of(2, new AdoptedPrefix(7, new OriginPosition(ORDERS.topicId(), -1, 9), 11))),
                new CatalogEntry.Local("orders", ORDERS.topicId(), 12, ORDERS.configs()),
                CatalogEntry.Copy.create(ORDERS, new Uuid(3, 4), 13, 1_000, true),
                new CatalogEntry.Copy(CatalogEntry.Copy.create(ORDERS, new Uuid(3, 4), 13, 1_000, true)
                        .topic()
                        .withAclsMissing(true)
                        .withHistory(new CopyHistory(true, 2, 3, true, 4, 5, true))),
                new CatalogEntry.ImportedAcl("north", ACL, Set.of("east"), Map.of()),
                new CatalogEntry.ImportedAcl("north", ACL, Set.of(), Map.of("north", "catalog-id")))) {
            assertThat(CatalogCodec.decodeEntry(CatalogCodec.encodeEntry(entry)))
                    .isEqualTo(entry);
            DecoderFuzzer.fuzzDecoder(
                    CatalogCodec.encodeEntry(entry), input -> assertKeyPrefix(CatalogCodec.decodeEntry(input)));
        }
    }

    /** Release a6ff76c encoded these values. */
    @Test
    void decodesEntriesOfThePreviousRelease() throws IOException {
        OriginTopic origin = new OriginTopic("north", "orders", new Uuid(1, 2), 12, Map.of("retention.bytes", "1000"));

        assertThat(CatalogCodec.decodeEntry(HexFormat.of()
                        .parseHex(
                                "2a5b0a056e6f727468121e0a066f72646572731212090100000000000000110200000000000000180c1a170a0f"
                                        + "726574656e74696f6e2e62797465731204313030302212090300000000000000110400000000000000280d30e8"
                                        + "073801")))
                .isEqualTo(CatalogEntry.Copy.create(origin, new Uuid(3, 4), 13, 1_000, true));
        assertThat(CatalogCodec.decodeEntry(HexFormat.of()
                        .parseHex(
                                "3a3e0a0c6e6f7274682e6f726465727312120903000000000000001104000000000000001a1209010000000000"
                                        + "00001102000000000000002206080210071809")))
                .isEqualTo(new CatalogEntry.Adoption(
                        "north.orders",
                        new Uuid(3, 4),
                        Map.of(2, new AdoptedPrefix(7, new OriginPosition(origin.topicId(), -1, 9), -1))));
        assertThat(CatalogCodec.decodeEntry(HexFormat.of()
                        .parseHex("32210a056e6f727468121808021003180220032a012a3208557365723a6170703a012a")))
                .isEqualTo(new CatalogEntry.ImportedAcl("north", ACL, Set.of(), Map.of()));
    }

    /** Workers that know only format version 1 read every key with its prefix, and no other. */
    private static void assertKeyPrefix(CatalogEntry entry) {
        if (entry instanceof CatalogEntry.FormerAcls
                || entry instanceof CatalogEntry.FormerReaders
                || entry instanceof CatalogEntry.WithheldReaders) {
            assertThat(entry.getKey()).startsWith("v4/");
            return;
        }
        boolean needsVersion3 = entry instanceof CatalogEntry.RetentionMargin
                || entry instanceof CatalogEntry.ListedSite
                || entry instanceof CatalogEntry.RefillRelease
                || entry instanceof CatalogEntry.DenialVersions
                || entry instanceof CatalogEntry.DeliveredOffsets
                || entry instanceof CatalogEntry.TopicFilter;
        boolean needsVersion2 = entry instanceof CatalogEntry.RequiredBatchSize
                || entry instanceof CatalogEntry.CompactionSuspension
                || entry instanceof CatalogEntry.KeptLimits;
        assertThat(entry.getKey()).startsWith(needsVersion3 ? "v3/" : needsVersion2 ? "v2/" : "v1/");
    }
}
