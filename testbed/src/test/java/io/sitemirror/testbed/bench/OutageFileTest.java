package io.sitemirror.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.OutageLog;
import io.sitemirror.testbed.launcher.Testbed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutageFileTest {
    private static final int HARBOR = Testbed.SITES.indexOf(Testbed.HARBOR);

    private final HistoryChecker checker = new HistoryChecker(Testbed.SITES);
    private final List<Failure> failures = new ArrayList<>();

    @Test
    void announcesAndEndsPhases(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("outages"), """
                begin site_return_without_workers north
                end site_return_without_workers north
                begin Broker_Kill harbor 11
                begin broker_pause north
                """);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new OutageFile(file, checker, failures::add).applyNewLines(0))
                .withMessageContaining("outages:4: expected 'begin broker_pause SITE BROKER_ID'");
        assertThat(failures)
                .extracting(Failure::phase, Failure::site, Failure::brokerId, Failure::isRepaired)
                .containsExactly(
                        tuple(Failure.Phase.SITE_RETURN_WITHOUT_WORKERS, 0, -1, true),
                        tuple(Failure.Phase.BROKER_KILL, HARBOR, 11, false));
    }

    @Test
    void appliesEachCompleteLineOnce(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("outages");
        OutageFile outages = new OutageFile(file, checker, failures::add);
        outages.applyNewLines(100);
        Files.writeString(file, "\uFEFFBegin  link Harbor\r\n\r\nend link har");
        outages.applyNewLines(200);
        assertThat(checker.getOutages().getBeginMs(OutageLog.Kind.LINK, HARBOR)).isEqualTo(200);

        Files.writeString(file, Files.readString(file) + "bor\n");
        outages.applyNewLines(300);
        outages.applyNewLines(400);
        assertThat(checker.getOutages().getEndMs(OutageLog.Kind.LINK, HARBOR)).isEqualTo(300);
    }

    @Test
    void rejectsUnknownSite(@TempDir Path directory) throws IOException {
        OutageFile outages = new OutageFile(
                Files.writeString(directory.resolve("outages"), "begin site west\n"), checker, failures::add);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> outages.applyNewLines(0))
                .withMessageContaining("outages:1");
    }
}
