package io.sitemirror.worker.offsetsync;

/**
 * What producer states show about a stored map whose leader epoch is deleted from the copy. Kafka answers the log start
 * as the end of that epoch, also if a truncation ended it earlier.
 *
 * @param storedEndOffset the copy offset after the map's last record
 * @param validEndOffset the map's records from this offset on are lost
 * @param verified whether the records below {@code validEndOffset} are known to have survived
 * @param endMoved whether the deleted offsets end elsewhere than the map
 */
public record DeletedEpochEnd(long storedEndOffset, long validEndOffset, boolean verified, boolean endMoved) {
    public boolean hasLostRecords() {
        return validEndOffset < storedEndOffset;
    }
}
