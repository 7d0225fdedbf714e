package io.sitemirror.worker.route;

import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.topic.admin.BackgroundThread;
import io.sitemirror.worker.topic.admin.TopicAppender;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.DescribeClusterOptions;

/** Runs the {@link AutomaticSwitch} of a worker, on its site's brokers. */
public final class ElectionService implements AutoCloseable {
    private final BackgroundThread thread = new BackgroundThread("route-election");
    private final KafkaEventLoop eventLoop;

    public ElectionService(RouteService.Context context) {
        eventLoop = context.clients().startEventLoop("route-votes");
        AutomaticSwitch automaticSwitch = new AutomaticSwitch(
                context.site(),
                context.config(),
                context.membership(),
                new KafkaBrokers(context, new SmallTopic(Route.TOPIC, context.clients(), context.internalTopics())),
                context.transport(),
                eventLoop,
                context.problems());
        thread.start(
                () -> {
                    automaticSwitch.runCycle();
                    LockSupport.parkNanos(AutomaticSwitch.CYCLE_INTERVAL.toNanos());
                },
                automaticSwitch::reportFailure);
    }

    @Override
    public void close() {
        thread.close();
        eventLoop.close();
    }

    private record KafkaBrokers(RouteService.Context context, SmallTopic topic) implements AutomaticSwitch.Brokers {
        @Override
        public CompletableFuture<?> probeBroker() {
            return context.admin()
                    .describeCluster(
                            new DescribeClusterOptions().timeoutMs((int) RouteElection.REPORT_TIMEOUT.toMillis()))
                    .nodes()
                    .toCompletionStage()
                    .toCompletableFuture();
        }

        @Override
        public Map<String, byte[]> readRecords() {
            return topic.readValues();
        }

        @Override
        public void appendRecords(List<TopicAppender.Entry> entries) {
            topic.appendRecords(entries);
        }

        @Override
        public void removeFormerMembers(Route route) {
            FormerMembers.removeMembers(context.admin(), route);
        }

        @Override
        public boolean areRefusedByGateways() {
            String site = context.site();
            Map<String, String> properties =
                    context.config().get().getSite(site).kafkaProperties();
            return !RouteSecurity.checkProperties(Map.of(site, properties)).isEmpty()
                    || RouteSecurity.checkAcls(context.admin(), site).isPresent()
                    || RouteSecurity.checkClientCertificate(properties, site).isPresent();
        }

        @Override
        public void releaseReader() {
            topic.close();
        }
    }
}
