package io.sitemirror.worker.config;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A data rate. */
public record BitRate(long bitsPerSecond) {
    private static final Pattern RATE = Pattern.compile("(\\d{1,13}(?:\\.\\d{1,9})?)\\h*((?i:[kmgt]i?)?)(.*)");
    private static final Pattern BITS = Pattern.compile("(?i:bits?(ps|/s|/sec)?)|bps");
    private static final Pattern BYTES = Pattern.compile("(?i:bytes?(/s|/sec))|Bps|B/s");
    private static final BigDecimal MAX_BITS_PER_SECOND = BigDecimal.TEN.pow(13);

    /** Parses a rate such as {@code 400Mbit}, {@code 400 Mbps}, {@code 0.4 Gbit/s} or {@code 50 MB/s}. */
    public static BitRate parse(String text) {
        Matcher matcher = RATE.matcher(text.strip());
        if (matcher.matches()) {
            String prefix = matcher.group(2).toLowerCase(Locale.ROOT);
            String unit = matcher.group(3);
            // "Mb/s" is bits, but "mb/s" may be "MB/s" typed in lower case.
            boolean bits = BITS.matcher(unit).matches() || (unit.equals("b/s") && !prefix.equals(matcher.group(2)));
            if (bits || BYTES.matcher(unit).matches()) {
                int exponent = prefix.isEmpty() ? 0 : "kmgt".indexOf(prefix.charAt(0)) + 1;
                BigDecimal rate = new BigDecimal(matcher.group(1))
                        .multiply(BigDecimal.valueOf(prefix.endsWith("i") ? 1024 : 1000)
                                .pow(exponent))
                        .multiply(BigDecimal.valueOf(bits ? 1 : 8));
                if (rate.compareTo(MAX_BITS_PER_SECOND) <= 0) {
                    return new BitRate(rate.longValue());
                }
            }
        }
        throw new IllegalArgumentException(
                "expected a rate up to 10Tbit with an unambiguous unit, such as 400Mbit or 50MB/s, found '" + text
                        + "'");
    }

    public long toBytesPerSecond() {
        return bitsPerSecond / 8;
    }

    @Override
    public String toString() {
        return BigDecimal.valueOf(bitsPerSecond, 6).stripTrailingZeros().toPlainString() + "Mbit";
    }
}
