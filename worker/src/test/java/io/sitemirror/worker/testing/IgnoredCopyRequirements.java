package io.sitemirror.worker.testing;

import io.sitemirror.worker.topic.CopyRequirements;

/** For a sink whose test sets the configs of its copies itself. */
public final class IgnoredCopyRequirements implements CopyRequirements {
    @Override
    public void requireBatchSize(String copyName, int sizeInBytes) {}

    @Override
    public void requireKeylessRecords(String copyName) {}

    @Override
    public void requireRetentionMargin(String copyName) {}
}
