package io.sitemirror.worker.feed.column;

/**
 * The constants that the encoder and the decoder agree on. {@link ColumnGraph} explains columns and edges.
 *
 * <pre>
 * columns = decoded size, the sizes of the four sections, header, codes, packed, text
 * header  = value count, column count, column*
 * column  = value count, distinct count, layout, [width, (class, [character])*], [edge count, (target, size, literal)*]
 * </pre>
 *
 * <p>Integers are varints. Each column takes its further data from the other sections, in the following order.
 *
 * <ol>
 *   <li>If it has more than one distinct value but fewer than values: a code per value, whose high bytes follow the low
 *       ones from 256 distinct values on. 0 is the next new value, and n the nth distinct one.
 *   <li>The distinct values: as text with sizes in the codes, as text with a zero byte after each, or packed as in {@link
 *       FixedLayout}.
 *   <li>If it has more than one edge: the index of the edge after each value, in the codes.
 * </ol>
 */
final class ColumnFormat {
    /** Bounds a payload, both as rows and as columns. */
    static final int MAX_SIZE = (1 << Tokens.SIZE_BITS) - 1;

    static final int MAX_VALUE_COUNT = 1 << 19;
    static final int CODE_BITS = 8;
    static final int MAX_COLUMN_COUNT = 1 << (Tokens.LABEL_BITS - CODE_BITS);
    static final int MAX_EDGES_PER_COLUMN = 1 << CODE_BITS;
    static final int MAX_DICTIONARY_SIZE = (1 << (2 * CODE_BITS)) - 1;
    static final int MAX_FIXED_WIDTH = 128;

    // The first columns have a value per record. The first also has the bytes after the last record.
    static final int PREFIX_COLUMN = 0;
    static final int TIMESTAMP_COLUMN = 1;
    static final int KEY_COLUMN = 2;

    // An edge with one of these targets ends the record.
    static final int END_OF_VALUE = 0;
    static final int NULL_VALUE = 1;

    // The layouts of a column's distinct values.
    static final int LAYOUT_SIZED = 0;
    static final int LAYOUT_TERMINATED = 1;
    static final int LAYOUT_FIXED = 2;

    private ColumnFormat() {}
}
