package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.offsetsync.OffsetTranslator;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An exception that depends on one position ends only its shard, which recovers when the exception ends. */
class EvaluationFaultTest {
    private String faultyTopic = "";

    /** The conversion at the source, and the first lookup of an import and the plan of an advance at a target. */
    @ParameterizedTest
    @CsvSource({"orders, false", "north.orders, false", "north.orders, true"})
    void faultEndsOnlyTheShard(String topic, boolean translatedBefore) {
        SimulatedMesh mesh = new SimulatedMesh(1, this::injectFaults);
        mesh.simulation.allowPartitionFaults();
        mesh.sites.forEach(site -> site.setEndOffset("north", 1_000));
        SimulatedSite north = mesh.sites.get(0);
        SimulatedSite east = mesh.sites.get(1);
        if (translatedBefore) {
            north.commitPosition("billing", "north", 50);
        }
        mesh.advanceSeconds(10);

        faultyTopic = topic;
        north.commitPosition("billing", "north", 100);
        mesh.advanceSeconds(20);
        assertThat((topic.equals("orders") ? north : east).getProblemKinds()).contains("position_shard_unavailable");

        faultyTopic = "";
        mesh.advanceSeconds(20);
        assertThat(east.fetchPosition("billing", "north")).isEqualTo(100);
        assertThat(mesh.sites).allMatch(site -> site.getProblemKinds().isEmpty());
    }

    private OffsetTranslator injectFaults(OffsetTranslator translator) {
        return (OffsetTranslator) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {OffsetTranslator.class}, (proxy, method, arguments) -> {
                    if (arguments != null && Arrays.asList(arguments).contains(new TopicPartition(faultyTopic, 0))) {
                        throw new IllegalStateException("injected");
                    }
                    return method.invoke(translator, arguments);
                });
    }
}
