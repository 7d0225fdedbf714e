# An appended header ends the interceptor's dropping

Found by an independent test of clients: with Spring's `ErrorHandlingDeserializer`, 2,000 records repeated, because the filter read only a record's last header.
It now reads the last origin header, and the same case repeats none. That alone would drop republished records with a forwarded header, so dropping also
requires headers in origin order. That costs a read of up to 200 offsets when dropping starts. `ProcessedRecordFilterTest` covers both.
