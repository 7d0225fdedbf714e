package io.sitemirror.worker.kafka.metadata;

import io.sitemirror.worker.kafka.BrokerClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Accepts an answer only if two brokers give it. Each answers from its own metadata, so one that is cut off from the
 * controller confirms outdated settings until it is fenced. A broker that is silent, fails or differs is replaced.
 */
final class BrokerPair {
    /** Finds two current brokers if either of the first two is behind. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** Sends one request. Exactly one callback follows, not inside the call. */
    @FunctionalInterface
    interface Request<T> {
        void sendTo(int brokerId, Consumer<T> onAnswer, Consumer<KafkaException> onFailure);
    }

    /** The first two are asked. */
    private final List<Integer> brokerIds = new ArrayList<>();

    private final Set<Integer> unansweredIds = new HashSet<>();
    private final Supplier<Set<Integer>> listBrokerIds;

    BrokerPair(Supplier<Set<Integer>> listBrokerIds) {
        this.listBrokerIds = listBrokerIds;
    }

    /** Calls one of the callbacks. A broker that has not answered the previous call counts as silent. */
    <T> void sendRequest(Request<T> request, Consumer<T> onResult, Consumer<KafkaException> onFailure) {
        unansweredIds.forEach(this::demoteBroker);
        new Attempt<>(request, onResult, onFailure, 1).start();
    }

    private List<Integer> selectBrokers() {
        Set<Integer> listedIds = listBrokerIds.get();
        if (!listedIds.equals(Set.copyOf(brokerIds))) {
            brokerIds.retainAll(listedIds);
            List<Integer> addedIds = new ArrayList<>(listedIds);
            addedIds.removeAll(brokerIds);
            // The order spreads the workers over the brokers.
            Collections.shuffle(addedIds);
            brokerIds.addAll(addedIds);
        }
        return brokerIds.isEmpty()
                ? List.of(BrokerClient.ANY_BROKER)
                : brokerIds.stream().limit(2).toList();
    }

    private void demoteBroker(Integer brokerId) {
        if (brokerIds.remove(brokerId)) {
            brokerIds.add(brokerId);
        }
    }

    private final class Attempt<T> {
        private final List<Integer> askedIds = selectBrokers();
        private final List<T> answers = new ArrayList<>();
        private final Request<T> request;
        private final Consumer<T> onResult;
        private final Consumer<KafkaException> onFailure;
        private final int number;
        private boolean failed;

        Attempt(Request<T> request, Consumer<T> onResult, Consumer<KafkaException> onFailure, int number) {
            this.request = request;
            this.onResult = onResult;
            this.onFailure = onFailure;
            this.number = number;
        }

        void start() {
            unansweredIds.addAll(askedIds);
            askedIds.forEach(brokerId -> request.sendTo(
                    brokerId,
                    answer -> {
                        unansweredIds.remove(brokerId);
                        addAnswer(answer);
                    },
                    failure -> {
                        unansweredIds.remove(brokerId);
                        replaceBroker(brokerId, failure);
                    }));
        }

        private void addAnswer(T answer) {
            answers.add(answer);
            if (answers.size() < askedIds.size()) {
                return;
            }
            if (answer.equals(answers.get(0))) {
                onResult.accept(answer);
            } else {
                replaceBroker(
                        askedIds.get(0), new TimeoutException("Brokers " + askedIds + " have different settings"));
            }
        }

        private void replaceBroker(int brokerId, KafkaException failure) {
            demoteBroker(brokerId);
            if (failed) {
                return;
            }
            failed = true;
            if (failure instanceof RetriableException && number < MAX_ATTEMPT_COUNT) {
                new Attempt<>(request, onResult, onFailure, number + 1).start();
            } else {
                onFailure.accept(failure);
            }
        }
    }
}
