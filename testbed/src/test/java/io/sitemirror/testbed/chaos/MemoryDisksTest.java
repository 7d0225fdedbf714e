package io.sitemirror.testbed.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryDisksTest {
    @Test
    void runDirectoryCanBeDeletedWhileADiskIsMounted(@TempDir Path parentDirectory) throws IOException {
        assumeThat(MemoryDisks.findMountFailure()).isEmpty();
        Path runDirectory = Files.createDirectory(parentDirectory.resolve("run"));
        Path link = runDirectory.resolve("data");
        Path mountPoint;
        try (MemoryDisks disks = new MemoryDisks()) {
            disks.mountDisk(link);
            mountPoint = link.toRealPath();
            disks.removeFreeSpace(link);
            assertThat(link.toFile().getFreeSpace()).isLessThan(1 << 20);
            disks.restoreFreeSpace(link);
            assertThat(link.toFile().getFreeSpace()).isGreaterThan(1 << 20);

            Utils.delete(runDirectory.toFile());
        }

        assertThat(runDirectory).doesNotExist();
        assertThat(mountPoint).doesNotExist();
    }
}
