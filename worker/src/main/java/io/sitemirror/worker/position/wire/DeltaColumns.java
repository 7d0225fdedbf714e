package io.sitemirror.worker.position.wire;

/** The previous value of each delta-encoded column of one {@code CheckpointUpdate}. */
final class DeltaColumns {
    /** One column, which starts at 0. */
    static final class Column {
        private int previous;

        int encode(int value) {
            int delta = value - previous;
            previous = value;
            return delta;
        }

        int decode(int delta) {
            previous += delta;
            return previous;
        }
    }

    final Column position = new Column();
    final Column detailRow = new Column();
    final Column transactionRow = new Column();
    final Column group = new Column();
    final Column topic = new Column();
    final Column partition = new Column();
    final Column version = new Column();
}
