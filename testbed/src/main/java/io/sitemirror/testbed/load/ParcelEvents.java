package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.EventId;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Generates parcel-event JSON that zstd level 1 compresses about 4:1 in a stream and 1.5:1 record by record. */
final class ParcelEvents {
    private static final String UUID = "'%%%%%%%%-%%%%-4%%%-a%%%-%%%%%%%%%%%%'";
    private static final String CITIES =
            "'Rotterdam'|'Hamburg'|'Antwerp'|'Gdansk'|'Lyon'|'Zaragoza'|'Bologna'|'Utrecht'|'Leipzig'|'Malmo'|'Porto'|'Brno'";

    /** Name and alternative values of each field; # is a random digit, % a hexadecimal digit and @ a capital letter. */
    private static final byte[][][] FIELDS = Stream.of(
                    "type='PARCEL_SCANNED'|'OUT_FOR_DELIVERY'|'ARRIVED_AT_HUB'|'DEPARTED_HUB'|'DELIVERED'|'CUSTOMS_CLEARED'",
                    "trackingNumber='BX#############@@'",
                    "occurredAt='2027-01-08T1#:2#:3#.###Z'",
                    "parcelId=" + UUID,
                    "traceId='" + "%".repeat(32) + "'",
                    "facility={'code':'HUB-@##','dock':'D#'}",
                    "scanner={'id':" + UUID + ",'serial':'K7W#####'}",
                    "service='EXPRESS_24H'|'STANDARD'|'ECONOMY'|'FREIGHT'",
                    "weightGrams=1###|2##|4###",
                    "sizeMm=[3##,2##,1##]",
                    "location={'lat':52.######,'lon':4.######}",
                    "fromCity=" + CITIES,
                    "toCity=" + CITIES,
                    "postalCode='#### @@'",
                    "shipperAccount='ACC-#######'",
                    "vehicle='@@-###-@'",
                    "signatureRequired=true|false",
                    "orderId=" + UUID,
                    "recipientId=" + UUID,
                    "promisedBy='2027-01-1#T18:00:00+01:00'",
                    "labelSha256='" + "%".repeat(64) + "'",
                    "notify=['SMS','Push']|['Email']",
                    "shipmentId=" + UUID,
                    "shipmentStatus='IN_TRANSIT'",
                    "shipmentParcelCount=1|2",
                    "deliveryAttemptCount=0")
            .map(ParcelEvents::parseField)
            .toArray(byte[][][]::new);

    private static final byte[] ARRAY_START = toBytes(",'events':[{");
    private static final byte[] FIELD_SEPARATOR = toBytes(",");
    private static final byte[] EVENT_SEPARATOR = toBytes("},{");
    private static final byte[] ARRAY_END = toBytes("}]}");
    private static final byte[] HEX_DIGITS = toBytes("0123456789abcdef");

    private ParcelEvents() {}

    /** Returns {@code size} bytes that are a JSON object once an {@link EventId} is written over the first ones. */
    static byte[] generate(int size, SplittableRandom random) {
        byte[] json = new byte[size];
        int length = append(ARRAY_START, json, EventId.SIZE, random);
        byte[] separator = {};
        for (int index = 0; ; index = (index + 1) % FIELDS.length) {
            byte[] field = FIELDS[index][random.nextInt(FIELDS[index].length)];
            if (length + separator.length + field.length + ARRAY_END.length > size) {
                break;
            }
            length = append(separator, json, length, random);
            length = append(field, json, length, random);
            separator = index == FIELDS.length - 1 ? EVENT_SEPARATOR : FIELD_SEPARATOR;
        }
        length = append(ARRAY_END, json, length, random);
        Arrays.fill(json, length, size, (byte) ' ');
        return json;
    }

    private static int append(byte[] template, byte[] json, int startIndex, SplittableRandom random) {
        for (int index = 0; index < template.length; index++) {
            json[startIndex + index] = switch (template[index]) {
                case '#' -> HEX_DIGITS[random.nextInt(10)];
                case '%' -> HEX_DIGITS[random.nextInt(16)];
                case '@' -> (byte) ('A' + random.nextInt(26));
                default -> template[index];
            };
        }
        return startIndex + template.length;
    }

    private static byte[][] parseField(String definition) {
        String[] nameAndValues = definition.split("=", 2);
        return Arrays.stream(nameAndValues[1].split("\\|"))
                .map(value -> toBytes("'" + nameAndValues[0] + "':" + value))
                .toArray(byte[][]::new);
    }

    private static byte[] toBytes(String text) {
        return text.replace('\'', '"').getBytes(StandardCharsets.US_ASCII);
    }
}
