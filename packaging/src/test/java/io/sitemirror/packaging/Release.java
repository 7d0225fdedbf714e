package io.sitemirror.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The release archive, extracted outside the checkout to {@code home}, a path that contains a space. */
record Release(Path home) {
    static Release extractInto(Path directory) throws Exception {
        String name = System.getProperty("release.name");
        Path parent = Files.createDirectory(directory.resolve("install directory"));
        runProgram(
                parent,
                0,
                "tar",
                "-xzf",
                Path.of("target", name + ".tar.gz").toAbsolutePath().toString());
        return new Release(parent.resolve(name));
    }

    /** Asserts the exit code of {@code command} and returns its standard output and error. */
    static String runProgram(Path workingDirectory, int expectedExitCode, String... command) throws Exception {
        Process process = new ProcessBuilder(command)
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as("%s", output).isEqualTo(expectedExitCode);
        return output;
    }

    Path getLauncher() {
        return home.resolve("bin/sitemirror");
    }

    String readDocument(String name) throws Exception {
        return Files.readString(home.resolve("docs").resolve(name));
    }

    /** Returns the first code block in {@code language} of a document. */
    String readExample(String documentName, String language) throws Exception {
        return readDocument(documentName).split("```" + language + "\n", 2)[1].split("```", 2)[0];
    }
}
