package io.sitemirror.worker.kafka.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrokerPairTest {
    enum Fault {
        BEHIND,
        SILENT,
        DISCONNECTED,
        DENYING
    }

    private final ArrayDeque<Runnable> responses = new ArrayDeque<>();
    private final List<Integer> askedIds = new ArrayList<>();
    private final List<String> results = new ArrayList<>();
    private final List<KafkaException> failures = new ArrayList<>();

    /** The faulty broker is the first or the second one that is asked. */
    @ParameterizedTest
    @CsvSource({
        "BEHIND, 0, 2",
        "BEHIND, 1, 2",
        "DISCONNECTED, 0, 2",
        "DISCONNECTED, 1, 2",
        "SILENT, 0, 1",
        "SILENT, 1, 1"
    })
    void oneFaultyBrokerOfThreeChangesNoAnswer(Fault fault, int faultyIndex, int expectedResultCount) {
        BrokerPair pair = new BrokerPair(() -> Set.of(1, 2, 3));
        sendRequest(pair, fault, faultyIndex);
        int requestCount = askedIds.size();
        sendRequest(pair, fault, faultyIndex);

        assertThat(results).hasSize(expectedResultCount).containsOnly("current");
        assertThat(failures).isEmpty();
        assertThat(askedIds).hasSize(requestCount + 2);
    }

    @Test
    void confirmsNothingWhileTheOnlyTwoBrokersDiffer() {
        sendRequest(new BrokerPair(() -> Set.of(1, 2)), Fault.BEHIND, 0);
        assertThat(results).isEmpty();
        assertThat(failures).singleElement().isInstanceOf(RetriableException.class);
    }

    @Test
    void reportsAFinalFailureAtOnce() {
        sendRequest(new BrokerPair(() -> Set.of(1, 2, 3)), Fault.DENYING, 1);
        assertThat(results).isEmpty();
        assertThat(failures).singleElement().isInstanceOf(ClusterAuthorizationException.class);
    }

    @Test
    void singleBrokerAnswersAlone() {
        sendRequest(new BrokerPair(() -> Set.of(1)), Fault.SILENT, 1);
        assertThat(results).containsExactly("current");
    }

    private void sendRequest(BrokerPair pair, Fault fault, int faultyIndex) {
        pair.<String>sendRequest(
                (brokerId, onAnswer, onFailure) -> {
                    askedIds.add(brokerId);
                    responses.add(
                            askedIds.indexOf(brokerId) == faultyIndex
                                    ? createFaultyResponse(fault, onAnswer, onFailure)
                                    : () -> onAnswer.accept("current"));
                },
                results::add,
                failures::add);
        while (!responses.isEmpty()) {
            responses.remove().run();
        }
    }

    private static Runnable createFaultyResponse(
            Fault fault, Consumer<String> onAnswer, Consumer<KafkaException> onFailure) {
        return switch (fault) {
            case BEHIND -> () -> onAnswer.accept("outdated");
            case SILENT -> () -> {};
            case DISCONNECTED -> () -> onFailure.accept(new DisconnectException());
            case DENYING -> () -> onFailure.accept(new ClusterAuthorizationException("denied"));
        };
    }
}
