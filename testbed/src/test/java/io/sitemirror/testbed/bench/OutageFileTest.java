package io.sitemirror.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.OutageLog;
import io.sitemirror.testbed.launcher.Testbed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutageFileTest {
    private static final int HARBOR = Testbed.SITES.indexOf(Testbed.HARBOR);

    private final HistoryChecker checker = new HistoryChecker(Testbed.SITES);

    @Test
    void appliesEachCompleteLineOnce(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("outages");
        OutageFile outages = new OutageFile(file, checker);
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
        OutageFile outages =
                new OutageFile(Files.writeString(directory.resolve("outages"), "begin site west\n"), checker);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> outages.applyNewLines(0))
                .withMessageContaining("outages:1");
    }
}
