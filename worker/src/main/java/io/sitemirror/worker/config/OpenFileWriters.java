package io.sitemirror.worker.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/** Finds a file's writers in Linux's {@code /proc}, which shows the processes of the same user and PID namespace. */
final class OpenFileWriters {
    private OpenFileWriters() {}

    /** Returns the ID of a process that has {@code file} open for writing. */
    static Optional<String> findProcessId(Path file) {
        try {
            Path realFile = file.toRealPath();
            return listDirectory(Path.of("/proc"))
                    .filter(process -> StringUtils.isNumeric(process.toFile().getName()))
                    .filter(process -> listDirectory(process.resolve("fd"))
                            .anyMatch(descriptor -> isWritableDescriptor(descriptor, realFile)))
                    .map(process -> process.toFile().getName())
                    .findFirst();
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** The permissions of a descriptor's link are its access mode. */
    private static boolean isWritableDescriptor(Path descriptor, Path realFile) {
        try {
            return Files.readSymbolicLink(descriptor).equals(realFile)
                    && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
                            .contains(PosixFilePermission.OWNER_WRITE);
        } catch (IOException e) {
            return false;
        }
    }

    /** The result is empty if the process has ended or belongs to another user. */
    private static Stream<Path> listDirectory(Path directory) {
        return Stream.ofNullable(directory.toFile().list())
                .flatMap(Arrays::stream)
                .map(directory::resolve);
    }
}
